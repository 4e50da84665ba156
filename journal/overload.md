# Overload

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


