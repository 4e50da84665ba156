# Admission control

**Problem.** A fixed limit on unanswered requests cannot bound latency: 49,152 in flight take 400 ms
at a leader that decides 120,000 a second. The limit therefore adapts, by multiplicative decrease and
additive increase. Above it, an operator is admitted only below an equal share, so one operator's
flood cannot starve another, and a lone operator can still use everything. Per-operator rate limits
were considered: they need a capacity figure that depends on the machine and the mix.

**Signal.** The first version lowered the limit when the leader shed load or a request missed its
deadline. Under overload every probe then ended in `unknown` answers. The second also lowers it when
an answer takes more than 60% of the deadline. Two regions with one gateway each, 1,200,000 requests
a second offered in batches of 500, 30 ms round trip, alternately on a quiet 32-core machine (the
host withheld CPU time in the first pair):

| Signal | Decided a second | Acceptance p50 ms | p99 ms | `unknown` |
| --- | --- | --- | --- | --- |
| Missed deadlines | 744k, 787k, 828k | 119, 124, 118 | 181, 177, 166 | 96,520, 3,308, 116 |
| Also slow answers (chosen) | 581k, 804k, 847k | 83, 96, 90 | 177, 166, 149 | 50,904, 8,520, 0 |

The median falls by a quarter. Throughput is the same on a steady machine and worse on a stalling
one, and the runs do not show that `unknown` answers became rarer. Those that remain probably come
from the first burst, since the limit starts at its maximum. A slow start was considered and would
shed the beginning of every legitimate burst.

The limit never falls below 4,096. A gateway with 5,000 requests a second has at most 1,000 in
flight, so timeouts during a partition cannot make it shed ordinary traffic.
