# Copies of the streams for a peer's followers

## Problem
A region's new leader lacks the votes and prepares that went to its predecessor. The senders learn of the failure one way later, and their messages need another way, so the failover cost a round trip on top of the election.
At 30 ms that fits the deadline. At 80 ms, 840 to 1,422 decisions were late in each trial (figures from the initial plan).

## Options
| Name | Rule |
| --- | --- |
| Resend | What 0.4.0 does: after 35 ms of silence every replica gets the messages, and a new leader gets them again as soon as it is heard |
| Always | Followers also get every message at the next tick. The initial plan had this, every 8 ms |
| **Overdue** | Followers also get the messages that are still unacknowledged after 35 ms |
| Ask for copies | Considered only. A follower would notify the peers after half an election timeout. That is free in the steady state, but at 80 ms the copies would arrive 96 ms after the failure, and it needs a timer on followers |

The third came from asking when a copy is needed. No successor starts before the election timeout of 32 ms, so a copy that leaves 35 ms after its original arrives about as the election ends. Between near regions, the acknowledgement
has come by then, and nothing is copied. Both forms stop while over 4,096 messages are unacknowledged, since an overloaded peer acknowledges everything late.

`experiments/follower_copies.py` runs the benchmark with each policy.

## In the simulator
`python -m benchmarks.leader_change`: three regions, 1,000 requests a second, and 12 trials with a paused leader. Traffic is that between regions before the fault, for each request. At this rate headers dominate the bytes.

| Round trip | Delay of the copies | Late | Slowest, ms | Frames | Bytes |
| --- | --- | --- | --- | --- | --- |
| 30 ms | None (resend) | 0 | 116 | 2.11 | 440 |
| | 0 (always) | 0 | 90 | 3.42 | 870 |
| | 20 ms | 0 | 87 | 3.44 | 875 |
| | **35 ms** | 0 | 94 | 2.11 | 443 |
| | 45 ms | 0 | 112 | 2.11 | 440 |
| 80 ms | None (resend) | 108 | 215 | 2.14 | 449 |
| | 0 (always) | 0 | 138 | 3.43 | 872 |
| | 20 ms | 0 | 139 | 3.45 | 878 |
| | **35 ms** | 0 | 144 | 3.43 | 872 |
| | 45 ms | 0 | 163 | 2.99 | 792 |

My first table showed no late decision without copies, and twice the traffic. The kernel kept only 70 ms of samples of the outbox, and took the oldest for any longer delay, so "none" was really 70 ms. The samples are now spaced by the delay.

## On real processes
Two regions with 5,000 requests a second for 8 s, and `--fault pause-leader`. Everything shared four cores of a busy machine, so trust the late counts and the bytes, not small differences in time. The policies alternated, three times each.
Bytes are all of the loopback interface's: sites, Raft and the delay proxy too.

| Round trip | Policy | Late | Refused by timeout | Slowest acceptance, ms | Replicas' cores | MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 30 ms | Resend | 0, 0, 0 | None | 109, 112, 107 | 0.83, 0.82, 0.83 | 66, 66, 66 |
| | Always | 0, 0, 0 | None | 119, 107, 98 | 0.84, 0.87, 0.82 | 76, 71, 77 |
| | **Overdue** | 0, 0, 0 | None | 107, 150 (1.3 cores of steal), 108 | 0.84, 0.84, 0.90 | 64, 58, 64 |
| 80 ms | Resend | 145, 57, 90 | 0, 48, 40 | 222, 205, 212 | 0.85, 0.84, 0.97 | 66, 67, 65 |
| | Always | 0, 0, 0 | None | 148, 173, 135 | 0.78, 0.92, 0.85 | 77, 78, 78 |
| | **Overdue** | 0, 0, 0 | None | 144, 152, 146 | 0.96, 0.89, 0.83 | 76, 77, 78 |

The copies' CPU time is below the noise, now that kernels send and receive them.

**Under overload the runs decide nothing.** With batches of 500 on the same four cores, the replicas starved each other, and most runs had elections.

| Offered | Policy | Decided each second | Elections | MiB |
| --- | --- | --- | --- | --- |
| 200,000/s | Resend; always; overdue | 150,000; 192,000; 191,000 | 6; 0; 0 | 451; 442; 444 |
| 500,000/s | Resend | 139,000; 169,000 | 4; 2 | 484; 502 |
| | Always | 39,000; no result in 80 s; 111,000 | 14; unknown; 3 | 1,021; unknown; 546 |
| | Overdue | 191,000; 111,000 | 4; 4 | 573; 468 |

At 200,000/s the bytes are equal, so the bound of 4,096 messages does stop the copies. It also means that a stream of more than about 45,000 messages a second at 80 ms has none, and fails over as before.

## Decision
Overdue. It is as timely as copying everything, and costs traffic only between the regions that need it.

## Not measured
Six regions at the rated load on a quiet machine, and overload with enough cores.
