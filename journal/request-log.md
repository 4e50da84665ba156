# Which program acknowledges a revocation

## The problem

An acknowledgement frees lines, and says that a load has stopped. Every client of a site acknowledged after its own callback, so a
[monitoring program freed a running shift](bugs/client/second-program-frees-running-shift.md). Yet a restarted program must acknowledge what its last run
requested, and a client cannot tell the two apart from the gateway's messages.

## Options

All but the last were only considered.

| Option | Result |
| --- | --- |
| Acknowledge only what this process requested | Safe, but every existing program would leave lines held after each restart |
| A mark in the ID | It misses IDs that the caller supplies. A mark with a machine's digest needs 40 bits or more of the 74 random ones |
| The gateways know whether the requester is connected | A requester that is cut off still runs its load. It also needs state across gateways, and a new protocol |
| Locks that last while the requester lives, and otherwise acknowledge | It protects no shift from a program on another machine, or during a restart |
| **A record of each request on the requester's machine, and a lock while it is open** | Every missing record fails safely: the line stays held. Programs that restart on their machine, or that listen beside `cerise shift request`, need no change |

A program is known by its main module or script name without the directory, which changes with many deployments.

## Cost

CPU time on a loaded machine, three runs each: 11 µs to record a single request, and 410 to 420 µs for a batch of 500. A client finds its latest 65,536 requests in memory, in 2 to 3 µs.
Any other takes 0.54 to 0.58 ms in a file of 30,000 entries, which is a minute at 460 requests a second. Reading and splitting that file took 1.9 ms.

A program without a persistent home directory, or one that stops loads booked on other machines or over HTTP, must pass `acknowledges_foreign_shifts=True`.
