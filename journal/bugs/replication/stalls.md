# Stalls make decisions late

KR22, KR33 to KR39, KR41, KR43 and KR44, recorded by developers (models) in [earlier measurements](../../stalls.md). Open.

## Attempts to reproduce them
These runs are of 90d7d8b with two regions, so that each had the load of the busiest of six. They used 8 or 10 cores of a 32-core virtual machine
whose other cores were busy. A tracer recorded loop iterations over 30 ms in most of them. Each row is one run.

| Run | Requests a second; seconds | Steal, cores | Late; `timeout` |
| --- | --- | --- | --- |
| No fault, 8 cores | 18,000; 200 | 1.00 | 25,595; 490 |
| No fault, 8 cores | 14,000; 240 | 0.68 | 0; 0 |
| No fault, 10 cores | 18,000; 175 | 0.66 | 0; 0 |
| Rolling restart, 8 cores | 9,000; 90 | 0.24 | 0; 0 |
| Rolling restart with 2 million stored shifts | 18,000; 100 | 0.13 | 101; 0 |
| A killed leader, and its catch-up | 18,000; 50 | 0.05 | 0; 0 |

- In the first row the processes waited for 2.3 cores, and no loop stalled by itself. In the fifth, 99 were sent late by a generator.
- **Merges are not the cause.** Those of up to 1.4 s were beside none of the 17 slowest half seconds of the third row. All 17 were beside a seal, and the slowest acceptance took 138 ms.
- **A catch-up is not the cause on a shaped link**. A follower was stopped for 20 s, and the leader's traffic of about 40 Mbit/s was limited to 100, 180 or 250, with a queue of 0.1 to 2 MB. No request was late during any of the four catch-ups. Two of those runs had late requests about 10 s afterwards, 84 and 40,426, with 1.0 and 1.5 cores of steal. They were not traced.

## Ten minutes at the rated load
These runs of `cerise bench shifts --duration 600` had six regions and all 32 cores. The host disturbed each. Only editors ran beside the first two, and a test on four cores beside the start of the third.
A sampler read the machine's steal time and disk statistics four times a second.

| Commit | Options | Steal, cores | Acceptance p99, ms | Late, of 15 million | `timeout` | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| 6253a42 | `--seed 1` | 2.4 | 115 | 9 | 0 | 0 |
| 6253a42 | `--seed 2` | 3.8 | 161 | 37,104 | 2,476 | 1 |
| 8c28979 | `--seed 3 --mix refused` | 0.57 | 79 | 0 | 0 | 0 |

- The first run's nine were within 20 ms, at about the time of its highest sample of steal time, 8.6 cores.
- The second run had none in its first three minutes, and a p99 of 64 ms in the minute with 0.1 cores of steal. 25,531 were late in the two minutes with 6.8 and 5.2 cores.
- Another 10,791 were late when the writes to the one disk took up to eight times as long as usual for half a second. Every region had a commit of over 100 ms.
  Whether the host or the servers' own writes slowed the disk is not known.
- The slowest of the third run's 13 million refusals took 143 ms.

A rolling upgrade from 0.3.0 still had one burst of late decisions, and shifts refused with `timeout`. It was not traced.

## What remains
A region whose processes get no CPU time for 150 ms cannot vote, and the source cannot tell that from a partition. A longer election
timeout would avoid KR35, but make every real failover late. [A silent machine](failover-adds-to-slow-decisions.md),
[packet loss](first-packet-loss-refuses-shift.md), [floods](batches-delay-failover.md) and [a cold cache](../storage/cold-cache-delays-old-shifts.md)
have their own files. Mass reconnections and a step from idle to 125,000 requests a second were not tried again, and have no test.

**Tests.** `tests/reservations/simulation/test_open_stall_bugs.py`
