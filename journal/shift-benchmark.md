# The load-shift benchmark and its checker

## Problem
The figure that matters is p99 time to an acceptance at a given rate, with every answer right. A
closed-loop generator hides stalls, a slow open-loop one invents them, and on one machine the
generator competes with the cluster for cores.

## What counts as an overload
Clients cannot see when the cluster takes or releases capacity. The checker counts a shift from when
its client saw `accepted` until it first sent a cancellation. The real hold is longer at both ends,
so a sum above the limit is a certain violation, and a correct cluster is never accused.

- Checking only the final sums (only considered) misses an overload that a later cancellation hides.
- A general linearizability search (only considered) does not scale to 40 million requests.
- The narrow window misses a lost or leaked booking on a line that is not full, which is the whole
  accepted mix. So the final line totals must also equal the sum of the standing shifts, and unknown
  outcomes and a sample of the rest are looked up.

The checker and the arbiter share no code with the state machine, except the list of routes.
Energy counts only shifts that nobody tried to cancel: when a cancellation follows within a round
trip, the cluster never says `accepted` while an instantaneous arbiter would.

In the refused mix the energy ratio is 1.05 with single requests and 1.15 with batches. We had taken
100% as the limit, but the arbiter is greedy, not optimal. The likely cause, not verified: a shift
over several lines reaches its later lines 15 ms after its first, so one-line shifts, which yield
more energy for the capacity, get there first. A radial trace gives 0.9999.

## The generator was the first bottleneck
We sized generators from the design's figure of 46,000 TLS requests a second for one core. With
4,500 connections each and 12,500 requests a second, a generator used 0.82 cores, 65 us a request.
`perf` put 52% in the kernel (a loopback `write` runs the receiver's TCP input and wakes it), 17% in
OpenSSL and 23% in the interpreter, so a generator in C would save at most a quarter to a half and
was not built. The cost falls with load, to 33 us at 22,000 a second, because fewer wake-ups are
needed.

One run each at 25,000 a second, quiet 32-core machine. The servers changed between the first row
and the others.

| Generators | Cores each | Generator lag p99 | Acceptance p99 |
| --- | --- | --- | --- |
| 2, spooling answers through a thread for every 128 messages | 0.82 | 40 ms | 99 ms |
| 4, spooling every 4 MiB | 0.54 | 2.7 ms | 85 ms |
| 8 | 0.35 | 1.3 ms | 67 ms |

During the run a generator only sends, reads and takes a timestamp. Frames are encoded with NumPy
128 at a time, and answers are matched and checked afterwards. In batches of 500 it needs 1.3 cores
for 2,000,000 requests a second, with a lag p99 of 1.5 ms.

`epoll` rounds its timeout up to a millisecond, a fifth of the refusal target. Generators and
proxies wait with `select` on the epoll descriptor instead, which takes microseconds.

## Traces
A `cancel` may precede its target in the file, so one pass is not enough. The CSV is streamed to
41-byte rows on disk, references are resolved by sorting the request indexes, and rows are split by
connection so that one generator holds every request of a shift. A trace of 2.3 GB and 40 million
rows took 55 s to convert on a loaded shared machine, with a peak of 3.6 GB resident including the
1.6 GB mapped file.

## Bugs found in the benchmark
- A generator outlived a killed coordinator until the end of its schedule. It now exits when its
  standard input closes.
- After a gateway failed, a site dropped its requests for 100 ms before reconnecting, which the real
  client does not do. It now reconnects at once and queues meanwhile.
