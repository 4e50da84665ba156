# Admission control

## The first design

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

## A limit from the throughput

Twice the saturation rate still gave 2 to 4% `unknown`. The limit started at 49,152 and never fell below
4,096 *for each gateway*, so the region's queue grew with their number.

The limit is now the number of decisions in the last 100 ms, plus a share of a fixed headroom for the
region. By Little's law that bounds the latency without knowing the capacity. It also needs no rule for
which slow answers mean overload: an election, a cold lookup or a dead participant had all lowered the old
limit. The estimate decays with a half-life of 0.3 s, so it outlasts an election.

`tests/gateway/test_overload.py` offers twice a region's capacity for 2 s, in frames of 200, to real
dispatchers in simulated time. The region queues everything, as a saturated participant does.

| Gateways, capacity a second | `unknown`: decrease and increase | 80 ms, headroom 8,192 | **100 ms, headroom 1,024 while shedding** |
| --- | --- | --- | --- |
| 2, 300,000 | 81,400 | 0 | 0 |
| 14, 300,000 | 823,200 | 0 | 0 |
| 14, 150,000 | 524,600 | 15,600 | 0 |
| 2, 60,000 | 156,800 | 91,800 | 9,200 |

A fixed headroom is a queue of 136 ms at the lowest capacity, hence the last column. The cost is a slow
start: a jump from nothing to 800,000 a second sheds 58,000 requests, which clients repeat. The old limit
shed none.

With an equal share for every active operator, the heaviest flood took what a small operator left over:
two flooders got 280,000 and 164,000. Max-min shares give 324,000 and 274,000 (in a longer run).

The first real run, at 1,700,000 requests a second in batches, still had 5% `unknown` and as many timeouts. Little's
law bounds the mean, and a source's fast routes hide a saturated one. Decisions that take over 130 ms therefore do not
count. Lookups may use only half of the headroom, so that those of every site after an outage leave room for new requests.

At 1,200,000 a second the system then decided 689,000, with 1.7% `unknown` and 2.1% timeouts (one run, in which a
region stalled for up to 196 ms). So the target of no `unknown` is still missed. Doubling the limit while every decision
takes under 70 ms halved the slow start in the simulation, to 31,000 shed requests. Twice the headroom halved it again,
but raised `unknown` at the lowest capacity from 7,000 to 28,000, and was dropped.

## Refusal floods

One site stored 757 MB of refusals on each replica in 8 s (design figure). No line bounds a refusal, or
the cancellation of an unknown ID. Each gateway now gives each site a token bucket for those rows: a
million, then 1,000 a second, which is 4.6 million rows in the hour that they are kept. Of 4 million requests to a closed line in 94 s, 1,094,000
were refused and the rest rejected. The burst is large
because the busiest site of a benchmark in batches has several hundred thousand refusals. A limit on all
requests was considered, and would cap legitimate batches. Accepted shifts of 1 kW remain bounded only by
the lines and the default share.

## Details for maintainers

**The Python client's rules under overload, in full.**

1. **Pause.** After `overloaded`, pause for a random 1 to 2 times the response's pause, at most 1 s, and prefer the other connection for 1 to 10 s
   unless it too had one in the last 10 s. If the pause is 0, stay, and pause for 10 ms, or for 100 to 500 ms without a retry budget. If only
   lookups were rejected, stay, and pause only lookups. When you change connections, send CAPACITY on the new one, and hold requests
   for 20 ms and a round trip. If it returns, the pause ends.
2. **Send less.** During a pause, send only new urgent requests, on any connection to the region. Hold another new
   request if the pause ends within 50 ms, and otherwise report it as `overloaded` without sending it.
   Repeats wait for the end of the pause. A gateway reads less from a connection that ignores it.
3. **Limit repeats.** Keep a retry budget of at most 5 frames, to which each new frame adds 0.1. A repeat after a
   response takes 1, except after `no_leader`. Its delay is 2.5 to 5 ms, and doubles up to 500 ms.
4. **Give up early.** Repeat a reservation or lookup after `overloaded` only if the budget has 1 and the pause ends within
   50 ms. A pause of 0 has other causes too, such as a full disk, so up to 500 requests may then wait
   and be repeated until their timeout.
5. **Finish what matters.** Never give up an urgent request, or one whose response is not final, because of overload. Without a
   budget, wait at least 100 to 500 ms before the repeat.
