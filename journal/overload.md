# Overload

Superseded in part by [the leader's measured delay](bugs/replication/batches-delay-failover.md): full entries no longer lengthen the election timeout.

## Problem
A burst of twice the saturation rate in batches took 0.2.0 to no timely decisions, and its clients'
retries kept it there. With single requests a gateway rejected nothing, because it timed a request
from the read and the queue was in its sockets. Its window also assumed decisions under 100 ms.

A rejection costs a gateway a read and a write, as a decision does. So shedding at the gateway
cannot be enough: the client must not send.

## Design
| Part | Why |
| --- | --- |
| A rejection names a pause, and the client rejects locally meanwhile | Only the gateway knows how severe the overload is. A fixed pause (considered) turns one transient rejection of a busy site into hundreds |
| The pause grows with each rejected connection of an operator | An operator with one busy site would otherwise get almost nothing |
| A retry budget of a tenth of the frames | It bounds the copies. Cancellations, acknowledgements and uncertain requests are only slowed |
| The socket delay is timed with an `eventfd` in the sites' epoll set | It is exact, and costs one system call for each pass through the queue. `TCP_INFO` (considered) gives only the age of a socket's newest data |
| Operators share by decayed usage | See the second mistake |
| A connection that ignores its pause is not read | Clients of 0.1.0 and 0.2.0 know no pause |
| The election timeout is longer while entries are full | A change of leader resends every open request |

Marking decisions instead of rejecting, as ECN does, would waste no work. It was only considered.

## Method
`cerise bench shifts` with two regions 30 ms apart, 14 operators, two gateways in each region and
`--traffic young`, on one 8-core virtual machine. The servers were confined to few cores so that the
generators could offer twice their capacity. Single requests: all gateways on one core, 3,000 sites.
Batches of 500: all replicas on four cores, 1,200 sites. A burst lasts 4 s.

**The machine's speed varied by a factor of two between minutes**, with little steal time: one
version's peak was 15,000 and 30,000 a second. Single runs below only show large effects.
A patched copy of the benchmark pinned the processes and gave operators the old retry rules.

## Mistakes
| Version | Result | Cause and change |
| --- | --- | --- |
| The socket delay limited cancellations too | 8,800 timely of a peak of 15,000; half of the cancellations late | A rejected cancellation returns, so rejecting it adds work. Only the region's limit applies to them |
| Max-min shares of the requests in flight | Not measured alone | A share is smaller than a batch, so every operator always got one and no more. Usage over a second has no such granularity |
| Pauses of 10 ms for each rejected frame | Batches: 1,100 a second, 1.3 million repeats, no recovery | Few large frames gave short pauses. The step now covers the frame's own service time: 122,000, and recovery |
| The limit was the peak of any 100 ms, and twice that for most operators | 40,000 in flight at one gateway, 150-200 ms, 157,000 timeouts | The answers after a stall looked like capacity. With a mean over 200 ms and a limit for 70 ms: 213,000 |
| Entries of 8,192 requests | 213,000 and 4 elections | With 2,048: 278,000 and 3 |
| The usual latency was the lowest of a minute | 7 ms | Connecting sites send only lookups. It is now a median |
| Saturation from 50 ms of socket delay, with a target of 30 | 21,500 against 44,100 | Sites take the gateway for silent, and repeat on the other |
| A leader's rejection also used up the budget | A lone lookup failed while a file was repaired | Without a pause in the answer, up to 500 requests wait until their timeout |
| Pauses within 20% of each other, and a limit that fell steeply with the delay | 14,000 to 34,000 in successive half seconds | Sites returned together. Pauses now vary by a factor of two: 20,000 to 31,000 after the first second |
| A connection that ignored its pause was not read for up to 800 ms | With one old operator: 20,600 and 18,900, and that operator got 60% of its share; 22,300 without the rule | Old clients repeated on the other gateway. With 40 ms: 28,900, and 1,800 for that operator against 1,900 to 2,500. It is now 15 ms |
| Shedding itself kept the limit low | 46,100 and 47,500 of 50,000, all of which another run decided without the socket rule | The low limits now also need a high delay or latency. The gain was not measured alone |
| A limit for 90 ms instead of 70 while shedding | 218,000 and an election | Kept at 70 ms |
| Elections in batches | 4 to 10 | 4 with the longer timeout, and 0 in three runs once a stalled leader also did not hand over |

Entries hold 4,096 requests, not 2,048: at the longest spacing, 2,048 would by calculation limit a
region to 256,000 a second.

## Results
Timely decisions a second in the burst. In every run of the final version the load was decided in
full from 1 s after the burst, and no run had a violation. The peak was not measured beside each run.
A steady 300,000 in batches was already partly shed, and single requests saturated between 26,000
and 50,000.

| Load | Version | Timely | Neither decided nor rejected in 200 ms | Elections |
| --- | --- | --- | --- | --- |
| Batches, 600,000 | Final | 369,000, 329,000 | 2%, 6% | 0, **1** |
| The same, `--traffic real` | Final | 317,000 | 3% | 0 |
| The same, `--traffic young` | Before the last change | 298,000; 329,000 with one old operator | 10%; 7% | 0; 0 |
| Singles, 60,000 | Final | 29,200, 28,300, 30,100 | 9%, 10%, 2% | 0, 0, 0 |
| Singles, 50,000 | Target delay of 10 ms | 24,500, 23,400 | 4%, 5% | 0, 0 |
| The same, all sites with the retry rules of 0.2.0 | Suspensions of 40 ms, 15 ms, none | 4,000, 4,700, 10,400 | 91%, 90%, 79% | 0 |

So the client's rules are what keeps the service up. With only old clients, the generators saturate
and the load had not recovered 2 s after the burst. **Reading less made that case worse**, and its
gain against a single flooding connection is unmeasured. So is that of the window's latency term,
which only has a simulated test. The servers of 0.2.0 were not run under this generator.

A flood of 25,000 a second beside 8,000 ordinary requests, unpinned, one run each:

| Flood | None | `unfit` | `plain` | `lookups` | `cancellations` |
| --- | --- | --- | --- | --- | --- |
| Acceptance p99, ms | 48 | 50 | 54 | **63** | **77** |

The last two miss the target of 1.25 times. They stay below the window, so no rule here acts on them.

Every server was also killed, its files dropped from the page cache, and restarted under 8,000
requests a second, 4,000 lookups of stored shifts a second and 3,600 reconnecting sites. Requests of
sites that were connected again were late for 1 s after the regions served (980), and for 0.75 s
(1,391) once a gateway without a leader paused nobody. **The target of none is missed.** Over half
of the second run's were sent late by a generator. The others probably met the requests that had
queued in the clients during the outage.

## Bursts of single requests, and careless clients
On 32 cores, `--rate 75000 --burst 4` fell to 11,000 timely decisions a second and did not recover. Most of that was
[the generator](generator-cost.md#under-overload). Once it kept its schedule, the faults below remained. `--careless-operators` now gives
operators the retry rules of 0.2.0. The figures are single runs with two regions on ten cores of a busy machine: both gateways on one
core, 2,000 sites, and a burst from 10,000 to 50,000 a second. With the shipped client, that burst had 23,400 timely decisions a second, and 0.06% of
its requests got neither a decision nor a rejection within 200 ms.

| Fault | Change | Timely a second in the burst, and after it |
| --- | --- | --- |
| With only careless clients, each rejection returned up to 14 times. The socket delay stayed high, so the limit fell with the throughput, to almost nothing | None yet | 2,600 and 210 |
| | While over 30% of the reads are from connections that ignored a pause, the socket delay sets no limit. A read suspends its connection once, and not once for each frame | 3,400 and 8,600 |
| A paused connection was still rejected for 0.5 s although the window had room | In that state, only the window rejects. The generator's backoff was corrected in the same step | 25,600 and 10,000. All 50,000 were decided, half of them late |
| One careless operator of 14 | All of the above | 18,000 and 9,500. It had 31% of its requests decided in time, and the others 32 to 43% |

Exempting each careless connection from the limit was only considered: it would give one careless operator everybody's share.

These changes have only simulated tests, and their gain was not measured alone:

| Reaction that added load | Change |
| --- | --- |
| When both gateways stalled, every site opened a third connection at once, which is a region's handshakes at the worst time | It waits 1 to 2 s. A site whose two gateways really fail together takes that much longer |
| A site copied its requests back to a silent gateway that still owed it answers | It does not, unless TCP's acknowledgement is missing |
| The leader's `overloaded` named no pause, so each site repeated up to 500 requests for 5 s | A gateway that is itself shedding adds a pause |
| One slow gateway kept its sites paused although the other was idle | A site resumes on the other |

**Moving instead of pausing was a mistake.** Each site was then rejected twice at the start of a burst. In the first half second, 51,000 requests
a second missed the deadline, against 4,000 with neither. With a pause and a move, two runs could not be told from two without the move.
Nor could saturation after 30 ms instead of 100, or a window without its allowance for fast decisions, so both stay: equal runs had 1% and 15% of misses.

**More gateways on one machine lower the peak.** On 32 cores at 200,000 a second, 15 gateways and 10 generators left 667,000 of 1.2 million requests
late or rejected; 12 gateways and 8 generators left 784, with a p99.9 of 183 ms. Both runs were disturbed (0.8 and 1.4 cores of steal).
The benchmark now starts a gateway for each 100,000 single requests a second of a region, and at least two.

**Receipts still add load to a slow gateway.** Each request older than 50 ms can cost a second write. They were about a fifth of a saturated gateway's
samples, and without them the run with 15 gateways had 68,000 late, with 2.5 cores of steal. They stay, because failover depends on them. A receipt that
announces a longer interval under load was only considered.

Batches are unchanged. A burst from 300,000 to 1,200,000 a second on 32 cores had 609,000 timely, a rejection p99 of 51 ms, 6% of misses and
one election. About half of the misses were cancellations, which are never given up.

### The final version on 32 cores
One run each, with bursts of 6 s. Rates are timely decisions in thousands a second. The peak was not measured beside them.

| Options | Before, during, after | Misses in the burst | Rejection p99 | Elections | Steal |
| --- | --- | --- | --- | --- | --- |
| `--rate 75000 --burst 4` | 75, 212, 73 | 2%, most in the first second | 73 ms | 0 | 0.16 |
| `--rate 85000 --burst 4 --careless-operators 14` | 85, 86, 36 | 74% | 5.7 s | 2 | 0.16 |
| `--rate 85000 --burst 4` | 63, 24, 73 | 27% | 4.9 s | 13 | 9.5 |
| The same with one careless operator | 62, 37, 35 | 37% | 5.1 s | 16 | 8.7 |
| `--rate 200000`, with 10 generators | 66 to 166 | | 181 ms | 4 | 2.2 |
| `--rate 170000 --generators 12` | 9 to 60 | | 465 ms | 7 | 12.2 |

Only the third run's answers were checked, without a violation. With only careless clients, 157,000 to 245,000 a second were decided in the
burst, but **the backlog of repeats had not cleared 3 s after it**. In the first run, every request from 1 s after the burst had a timely final
answer. The report shows 73 because it counts only decisions, and a lookup or replacement of a rejected shift gets none.
