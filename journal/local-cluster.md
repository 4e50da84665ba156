# Running a local cluster

One command must start 49 processes, two clusters must run side by side, and no process may outlive
a stop, a Ctrl-C or a killed test run. The alternatives below were only considered.

## No supervisor daemon

Each node holds a POSIX lock on a file in its directory, and `F_GETLK` returns the holder's process
ID. The kernel releases the lock when the process dies, so the ID is never stale. A PID file can
name an unrelated process after a reboot. A daemon is one more process that can die, and it would
restart the nodes that a fault test has just killed.

Nodes that a test, a benchmark or the demo starts read a pipe from their parent and stop at its end.
`PR_SET_PDEATHSIG` fires when the parent *thread* exits, which would kill a cluster started from a
thread pool. A paused node cannot read the pipe, so each node gets its own process group in the
parent's session: the kernel sends `SIGCONT` to an orphaned group with a stopped member.

## Ports

Binding port 0 yields ephemeral ports, which an outgoing connection can take while the node is
killed. Probing from a random base fails when two clusters are created before either listens: with
196 ports each among 22,768, about 2% of pairs overlap. A cursor file, locked and shared by one
user's processes, rotates through ports 10000 to 32767 instead. A stopped cluster can still lose its
ports after the cursor wraps around, and `cluster start` then names the port.

## Compiling kernels once

A cold Numba cache costs each replica about half a minute of CPU, and 18 would compile the same
kernels at once. The first start compiles in one child process under a lock. Every later start pays
for one import of Numba to find the cache warm.

## Bugs found

- `F_GETLK` returns process ID 0 for a holder in another PID namespace, and `os.kill(0, ...)` signals
  the caller's own process group. Found by reading; such a holder is now an error.
- A revoked token kept working on an open connection until the gateway's next periodic check,
  although the command had reported it in force. The gateway now also checks on every change.

## A full disk

On a 1.5 GB tmpfs with two regions, batches of 2,000 shifts were all accepted, all rejected as
`overloaded` with 400 MiB free, and all accepted again a second after the space was freed. With no
byte free, none was accepted and no process exited. After freeing the space and killing every node,
a sample of 300 of the 6,000 accepted shifts was still accepted.

## Rolling restart under load

The restart misses its target of no late answer. The longest gap
between acceptances stayed under 60 ms, which does not explain answers of 300 to 600 ms, so the
leadership transfers are an unlikely cause. The untested suspect is the gateways: once the first of
a region's two has restarted, the second holds all 1,500 sites and releases them within 2 s, while
the first gives handshakes a quarter of a busy loop. Requests wait behind those handshakes. The next
step is to restart each role alone, and then to slow the release or let a site connect before it
leaves.
