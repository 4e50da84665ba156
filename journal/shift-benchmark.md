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
We sized generators from the initial plan's figure of 46,000 TLS requests a second for one core. With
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

## Lag on an idle machine: the scheduler
With four generators at half a core each, the lag p99 was still 7-42 ms in most runs and 80-90 ms in
a burst. The test machines' kernel boots with `sched_vcpu_pack=15`, and a snapshot of the shared
machine showed six runnable threads on one core while others had none. We changed no kernel setting; the benchmark pins
the main threads of its own processes and moves them every 200 ms if a core is crowded.

Three alternating runs, quiet 32-core machine:

| | Unpinned | Pinned |
| --- | --- | --- |
| Acceptance p99 at 25,000/s | 81, 74, 94 ms | 51, 995, 48 ms |
| Decided at 200,000 single requests/s | 127k, 178k, 186k | 188k, 45k, 200k |
| Decided at 1,000,000/s in batches | 787k, 884k, 880k | 796k, 880k, 889k |

In the two bad runs, about one generator's share of the requests was late and that generator was
busy. `/proc/interrupts` showed that one core takes all of the disk's interrupts, so the likely cause
is a generator pinned there. That core is now left out, and none of the 36 pinned runs that followed
had such a lag below saturation. Pinning is a gain of the measurement, not of the product: `cerise
cluster start` does not pin, and a deployment has one replica on each machine.

## Rounds stalled the reservation logs
With `--rounds`, 7% of the requests were late in three runs of three, with gaps of 330-410 ms. The
generators were on time and the replicas used less CPU than usual, so they were waiting. We first
suspected the aggregators' 900 MB of synced chunks. Sampling `/sys/block/vda/stat` and `Dirty` five
times a second showed that those cost 1-2 ms a write, and showed two other causes:

1. Each of the 14 operators saved its 48 MB model with `write_bytes` and no fsync. The second time,
   all 670 MB were flushed at once, and writes took 25-58 ms. (ext4 flushes a truncated and rewritten
   file when it is closed.) The file is now overwritten in place in synced steps of 256 KiB.
2. Five aggregators deleted a round's chunks at once, and on a disk mounted with `discard` writes
   took 7 ms meanwhile. Deletion is now paced.

One run each on a shared machine, so only the disk figures are reliable:

| Version | Worst mean write time over 200 ms | Longest gap | Late of about 260,000 |
| --- | --- | --- | --- |
| Before | 58 ms | 631 ms | 21,569 |
| Model written in steps | 7.0 ms | 124 ms | 813 |
| And paced deletion | 1.6 ms | 119 ms | 501 |

Round traffic also got its own proxy processes; alone, that showed no gain above the noise. All three
changes together, in three alternating runs of 12 s on an otherwise idle machine whose host was short
of CPU during the first two pairs:

| | Late of 300,000 | Longest gap | Acceptance p99 |
| --- | --- | --- | --- |
| Before | 18,610, 19,914, 28,041 | 482, 462, 452 ms | 133, 98, 89 ms |
| After | 0, 0, 0 | 78, 49, 44 ms | 118, 104, 69 ms |

The p99 of the acceptances barely shows the stall, because the requests that it hit were answered
`unknown` or `rejected`. `late_count` does.

## Details for maintainers

**Further keys of the report.**

- `timeout_count`: Refusals with `timeout`. They are not late
- `stages_by_region`: The servers' own times: `batch`, `commit`, `peer` and `gateway`
- `snapshot_accepted_p99_ms`, `no_snapshot_accepted_p99_ms`: In the second of a snapshot, and otherwise
- `burst_timely_per_second`: Timely decisions `before`, `during` and `after` a burst
- `repeat_count`, `election_count`: Requests that went to a second gateway, and new Raft terms
- `longest_gap_ms`: The longest time without an acceptance in a region
- `frames_per_write`: A generator that is behind joins a site's overdue frames, which spares the gateways
- `reconnect_seconds`: The length of a reconnect storm
- `accepted_energy_ratio`: Accepted energy over that of a greedy serial arbiter
- `server_cores`, `usage_by_role`, `steal_cores`: CPU and memory in use, and cores that a host withheld
- `library_*`, `*_series`: A figure for the sites that use `AsyncClient`, and over equal parts of the run
