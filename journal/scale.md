# Separate machines

## Setup
Virtual machines with 4 cores, 2 ms apart in a region and 30 ms between regions. Their traffic goes
through a user-space tunnel that runs at a higher priority than the servers, and their hosts are
shared. Every figure here is one run, so only large differences mean anything.

## Latency at 25,000 a second on 18 machines
The limit is about 42 ms: 30, plus two hops of 2 to the leader, plus three commits of 2.5. The first
run had an acceptance p50 of 67 ms and a p99 of 117 ms, and 49 ms at the median when idle.

| Guess | Trial | Result |
| --- | --- | --- |
| The disk or the network is slow | Probes beside the load | No: fsync 0.5 ms, round trip 1.7 and 31 ms |
| BBR stalls small one-way streams (`ss` showed a window of 20 packets) | cubic | p50 66-70 to 62-65, p99 98-103 to 93-94. Kept |
| Something in our stages | Added `cerise_stage_seconds` | A commit took 4-8 ms. The busiest leader saw 3.4 ms for a 0.5 ms log write, because its loop was saturated; a quarter of that was reading one-request frames |
| Fewer frames will fix it | Gateways space their frames, Raft pairs share a connection | No change here (p50 67, p99 95) |
| Threads are packed on one core | Pinned each process | Within noise (p99 104 to 98) |
| Idle cores wake slowly | Busy loops at idle priority on every core | Worse (p99 139): the hosts are oversubscribed |

The machines were mostly idle, with up to 30% of a core stolen, and a commit takes about a dozen
wake-ups across tunnel, loop device and threads. The p99 of 60 ms was not reached on them.

## 250,000 a second from 90,000 connections
- **Five load machines were not enough.** The run overran its schedule by 26 s. One tunnel carries
  roughly 15,000 single requests a second with room to spare, so the load moved to 20 machines.
- **A fixed frame interval does not scale.** Fourteen gateways sent the leader up to 28,000 frames a
  second. Growing the interval with the gateway count took 60 machines from 212,000 to 232,000
  decisions a second, and late answers from 697,000 to 319,000.
- **Cold starts stalled for a second.** See `batch-throughput.md`.
- **What is left.** The busiest leader runs 69% of the time and waits for a core another 24%. A commit
  takes 12-16 ms at the median, three of them come close to the 150 ms timeout, and shifts time out.
  Pinning its main thread did not help in the runs that followed.
- **Overload sheds too late with many gateways.** A gateway's admission limit never falls below 4,096,
  and 14 gateways together hold about 12,000 single requests, so it never binds. The excess shows as
  `timeout` and `unknown` instead of `rejected`. A limit shared through the leader would fix that;
  it is not built.

## A violation that was a clock
The refused mix on 60 machines reported 19 overloads. The checker orders a cancellation on one load
machine against an acceptance on another by their wall clocks, and requires them to be synchronized.
Delaying all acceptances by 40 ms removed every one. The 20 clocks were then measured to be between
-26 and +85 ms of the first, and with exactly those offsets applied the count was 0. The checker was
not changed.

## The simulator at volume
The first 28,700 seeds of the reservation scenario had 46 failures. Of the 17 that were traced, all were
errors of the harness, of two kinds: the simulated network delivered an old `pending` or `overloaded`
answer after the final lookup, or a refusal from a destroyed log arrived after the forced recovery had
excused the lost ones. The harness now takes the final status from the answer to its own lookup, and
lets the network drain before a forced recovery.

## The hour, and what came after it
Memory and latency were flat for 90 million requests, with no election. The surprise came afterwards:
the checker's random lookups of old shifts caused up to 11 elections in a region. Sealed files are
mapped, so a cold lookup takes a dozen page faults inside the loop, on every replica at once. That is
inferred from the resident file pages, which grew by up to 600 MiB; it was not profiled. The fix would
be for the leader to hold such requests while a thread reads their pages, and to answer lookups by
ReadIndex instead of through the log. [Cold shifts](cold-shifts.md) has what was built.

## Rolling restart
Three quiet runs after the GOAWAY change had 0, 14,152 and 51,270 late answers and no lost connection,
against 3,680 to 9,728 in three shorter runs before it. So the change removed the lost requests and
shows no gain in late answers. The load generators lagged by up to 600 ms in the two bad runs.

## Ten times the alliance, with the gateway's kernels
41 servers with 4 cores: 18 replicas, and 23 gateways (9 and 6 in the two busiest regions, 2 elsewhere). Real
traffic unless stated, no training and no fault. The load starts at full rate on empty stores. One run each.

| Load machines | Offered a second; sites | Late | Acceptance p50; p99, ms | Disturbed |
| --- | --- | --- | --- | --- |
| 19 | 125,000; 45,000, for 24 s | 2.9%; 0.3% after the first 2.4 s | 84; 193 | Yes |
| 19 | 175,000; 63,000 | 22% | 102; 2,298 | Yes |
| 19 | 250,000; 90,000 | 36% | 106; 12,351 | Yes |
| 19 | The same, young cancellations | 20%; 5% in the last 2.4 s | 92; 4,509 | No |
| 12 | 125,000; 45,000, for 15 s | 5.4%; 0.04% after the first 3 s | 81; 393 | Yes |
| 12 | 175,000; 63,000 | 45% | 130; 7,306 | Yes |
| 12 | 250,000; 90,000, with 4 and with 8 generators on each | 89%, 88% | 598, 909; 8,631, 21,935 | Yes |
| 12 | The same, young cancellations | 66%, 79% | 267, 512; 4,944, 19,014 | Yes |

**The target is missed**, so the trial with a killed leader was not made.

- **The busiest leader's loop is full** at 250,000, and its followers use 30 to 55% of a core. Its profile is
  flat: 19% writes to TLS sockets, 19% applying entries, 14% taking proposals and 11% reads. No single change
  doubles it. A sender process, narrower records and several logs for a region remain unbuilt.
- **A machine's network tunnel** is one thread, which used 92% of a core at 21,000 requests a second. Twelve
  load machines were therefore the limit, and more generators on them made it worse.
- **Reconnection amplifies overload.** At 250,000, sites closed 19,000 connections with 19 load machines, and
  some requests of the first seconds took 30 s. A pause only reaches a site whose gateway still answers.
- **A step from idle costs the first seconds**, with elections in the two busiest regions. Untouched table pages
  are the suspected cause; see [snapshot stalls](snapshot-stalls.md).

Three of the runs with 12 load machines reported `stale_answer`. The script had replaced the servers' disks for the
next run while generators still waited for a request. In the six shards that were examined, from two of those runs,
every such answer was a `not_found` to a final lookup at least 69 s after the start, when the disks were already new.
With a longer wait, the four runs with 19 load machines had no violation.
