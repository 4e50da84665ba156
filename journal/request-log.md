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
| **A record of each request on the requester's machine, and a lock while it is open** | Every missing record fails safely: the line stays held. Programs that restart on their machine need no change |

## The second design

An independent tester (a model) found [nine bugs](bugs/client/request-log-rules.md) in the first one. Most came from an exception or a cache, so these were deleted: the rule that a
requester without a callback leaves its shifts to any program, the cache of recent requests, the bounded queue for each requester, and the inheritance of locks by `fork`.

| Question | Chosen | Only considered |
| --- | --- | --- |
| When does a waiting client forget a shift? | The responsible client appends "stopped" or "disclaimed", so the waiting set has only outstanding shifts, needs no bound, and justifies a warning | A reconnection after an overflow. No waiting with `acknowledges_foreign_shifts`, which frees a local program's running load |
| How is an entry found? | 64 files for each minute of IDs, by a digest of the key | An index of a few files, which a burst over hours of IDs evicts. SQLite, whose write lock a stopped process keeps |
| How long is it kept? | A directory for each minute and lifetime, from 70 minutes to 12 days in powers of two, so that a lookup needs only the ID | Directories by end time, which the acceptance of a replacement does not state for the old shift |
| What is a program? | The main module or script name, and the top-level module that creates the client | The script's path, or its arguments: a deployment or restart changes them. The callback's module: a polling client has none |

## What is a program?

Two scripts named `main.py` then counted as one program, so a monitor could free the lines of a load that had outlived its requester. Nothing tells them from two releases of one script,
so the safe reading won: a script is now known by its absolute path, without resolving links. After a deployment to another path, revocations of the earlier shifts keep their lines, with a warning.
A tester then showed `python -m main` twice (`same_module_name_frees_running_shift`), so a module outside a package has its path too. Two packages of one name remained one program.
Python resolves a linked working directory (`working_directory_link_changes_program`), so a relative script is taken from `PWD`. A service manager may set none, which a tester showed next (`linked_module_changes_program`).
A registry that also matches a script by its content was only considered: two programs can have the same two-line `main.py`.

Each of these rules decided that some difference between two processes does not matter. That cannot be known: `manage.py loads` and `manage.py monitor` were one program too. So all were [deleted](bugs/client/programs-share-a-name.md).

| Option | Result |
| --- | --- |
| Only an explicit name (considered) | Safe, but no existing program would acknowledge after a restart |
| The callback's file and name (considered) | Two instances with different settings share it, and a polling client has none |
| An identical start, with all variables but those on a list (built, then deleted) | The list missed timers, terminals and containers, so [ordinary restarts held their lines](bugs/client/ordinary-restart-changes-program.md) |
| Variables count once two processes of one command have run at the same time (considered) | It needs a lock and stored state for every process, misses a monitor that starts while the requester is down, and splits a container's rolling restart |
| **The command line, the directory and the Python environment, or else an explicit `program_name`** | No list. `sys.orig_argv` [does not depend on the time of the import](bugs/client/package-modules-share-identity.md), and workers [inherit the result](bugs/client/spawned-worker-is-another-program.md) |

Two pairs of cases look alike to a client, so one of each stays open, with an expected failure:

- A new `HOSTNAME` after a restart looks like `ROLE=monitor`. Nearly every restart changes some variable, so variables are ignored. Programs that differ only in them, or in a file that they read, need names. [Locks cover](#programs-with-one-command) a load whose process is alive.
- `worker.py book` and then `worker.py resume` look like `manage.py loads` and `manage.py monitor`, and a new release's directory like another program's. These count as two programs. Without a name, the earlier shifts keep their lines, with a warning that names the parameter.
  A client that acknowledges foreign shifts [waits for every open client](bugs/client/listener-frees-shift-of-changed-command.md), so it does not free them early.

## Programs with one command

Let A book a shift, and B be another unnamed program with the same command, whose callback only logs. The rule of identity stayed as it was, since each change had caused a regression.
Instead, each start has a random run number, which forks and workers inherit, and a process locks that run's byte from its first request until it exits.

| At the revocation | Before | Now |
| --- | --- | --- |
| A's client is open, with a callback | B waits | The same |
| A is alive, and has no callback or has closed its client | B freed the line | B waits for the run's lock |
| A has restarted, and listens to the source | B freed the line during A's callback | Each waits for all listeners of that command and source, and the last acknowledges |
| A has exited, and its load runs on without a restart | B frees the line | The same |
| A has restarted, and polls or has not subscribed | B frees the line | The same |
| A and B are forks or workers of one process | One program | The same |

The last three cannot be told from one program that must acknowledge:

- In the fourth, B sees an ended requester and no other process. So does a restart. That B started first shows nothing: so does a standby instance, or the new process of a rolling restart while the old one still books.
- In the fifth, B sees an ended requester and a process that does not listen. So does a restart beside a second instance that uses other sources, or beside a dashboard. Waiting for that process would hold the line as long as it runs.
- The sixth is a program that books in a pool and stops its loads in the parent.

A listener first locked one byte for each site and source. Linux walks a file's locks for each new one, so the second source of 10,000 sites took 114 s in the kernel (`fleet_second_source_blocks_loop`, found by an independent tester, a model).
It now locks each site and each source once, and listens where it holds both. So a fleet is also awaited for a source that only its other sites use.

A `program_name` states that its processes stop each other's loads, so named programs take no such lock. Neither does it delay a client that has replaced the shift, or one with `acknowledges_foreign_shifts`.

| Only considered | Why not |
| --- | --- |
| A lock for each client without a callback | It ends with `close`, and blocks a program that books with one client and listens with another |
| Comparing the variables of two live processes | Launchers give each instance its own, such as `HOSTNAME` |
| The run's number as a part of the client's | It keeps entries at 16 bytes, but one of the two would have 15 bits |

## Cost

CPU time on a loaded machine, three runs each, with up to 118,000 entries in a minute:

| | First design | Second design |
| --- | --- | --- |
| Recording one request | 11 µs | 8 to 11 µs |
| Recording a batch of 500 | 0.41 to 0.42 ms | 1.2 to 1.8 ms |
| Finding a requester | 2 to 3 µs for the latest 65,536, otherwise 0.54 to 0.58 ms among 30,000 | 41 to 52 µs, with the append of "stopped" |
| Curtailing 60,000 shifts after a restart, one run | 57 s | 4 s, or 19 s while three other clusters shared its four cores |
| Disk at 1,800 requests a second that end within two hours, calculated | 11 GB | 0.24 GB |

[Tiers of files](bugs/client/request-log-disk-overhead.md) have since changed these costs. A refused request keeps its entry on disk as long as an accepted one. Without a writable directory, a client keeps its other entries in memory.
A program without a persistent home directory, or one that stops loads booked by other programs, must pass `acknowledges_foreign_shifts=True`.
