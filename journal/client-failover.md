# A silent gateway

## Problem
A machine that is cut off or loses power sends no reset, so its sites waited 0.7 s before they moved. In
ten trials on 18 machines, each silent machine made 705 to 4,505 decisions late, by up to 1.3 s. A timeout
of 0.25 s still left 1,530 (both figures are from a review, and were not repeated here).

An acceptance takes 40 to 100 ms, so the second copy must leave within 100 ms, on a connection that is
already open.

## How a client detects silence

| Option | Outcome |
| --- | --- |
| Repeat when a decision takes 70 ms | Sends 38% of healthy requests twice (design figure), and more as the region slows |
| A heartbeat on every connection | Considered. One every 40 ms on 18,000 connections is 450,000 writes a second |
| A receipt for every frame | Considered. One more write for every request |
| The client sends PING when a request is slow | Considered. A read and a write for each slow request, and a round trip of the budget |
| **A receipt once a connection has waited 50 ms** | Chosen. Nothing for a fast request, and at most 20 writes a second for a connection with slow ones |

The client repeats after 80 ms plus its shortest round trip, which leaves 30 ms for jitter. Receipts are
opt-in, so a client of 0.1.0 sees no new frame.

A gateway withholds receipts while its leader is silent. It cannot tell an election from being cut off
with its sites still reaching it, and only in the second case would waiting be wrong. The cost is one
more copy of the requests that are open during an election.

## Rules that a second copy needs
- **A rejection speaks for one copy.** The request is uncertain while any other copy is unanswered or was
  lost. If every copy is rejected, it is certain again, so overload does not turn into `unknown`.
- **Repeats are limited,** to a burst of five and then one in 2 s for a site and region. A stalled gateway
  looks silent, and would otherwise hand all its load to the next.
- **Two copies displace each other,** because an undecided shift remembers one waiting request. The
  displaced gateway asked again after 5 ms, up to 37 times. It now waits 10, 20 and then 40 ms, which is at
  most five repeats. Not asking again was considered: the other gateway may be the dead one.

## Handshakes
The standby opens 50 ms after the first connection, whether or not that is ready, so a command gets past
a silent gateway too. After a failure it is replaced 1 to 10 s later, at random, so that the surviving
gateways do not get all handshakes at the moment of their highest load.

## A wrong guess
I expected a failover to cost at most the timeout plus one decision. The first simulation gave 159 ms for
a busy site with decisions of 40 ms: a request can be almost decided when the last frame arrives, and the
silence counts from that frame. Its repeat then usually finds the decision recorded.

## A collapse after a total outage
The first version still closed a connection whose request had no answer after 0.7 s. When every node was killed
and restarted under 25,000 requests a second, the load generators fell behind on handshakes, timed out and
reconnected: 139,228 connections closed with open requests, and the service had not recovered after a minute. The
generators were the bottleneck, at about 2 ms for each handshake, but a saturated gateway would start the same loop.

A slow connection now stays open, and closes only after 2.8 s without any frame. `overloaded` is repeated after 10,
40 and 160 ms instead of 5, 10 and 20.

Sites also returned to a restarted gateway within 5 s. On 18 machines a rolling restart had one burst of 5,397
late decisions at about that time. A site that has two working connections now returns after 4 to 40 s.

## Results
One quiet 32-core machine, 25,000 requests a second, 9,000 sites, no rounds. Each row is one run unless stated.

| Fault | Late decisions | Note |
| --- | --- | --- |
| The busiest leader and one of its gateways pause together, two runs | 0, 0 | p99.9 153 and 139 ms; 1,346 and 1,161 repeats |
| Rolling restart of every replica and gateway, 14 generators | 0 of 3 million | With six generators, an earlier loop and a busy host: 94,095 |
| 9,000 further sites reconnect at once | 0 | They need 8.5 s |
| Every node is killed and restarted, 14 generators | 9,040 of those sent after the regions serve | All within 2.1 s, while generators lagged by up to 0.5 s. The target is none |

## TCP's acknowledgement as a receipt
With a shorter election timeout, the late decisions of [the trials](failover-budget.md) were no longer those around the
cut. They were spread over the whole outage, and nearly all had two copies: each idle site found the silence alone,
after 83 ms, and then needed a whole decision. A few took 0.6 to 2.1 s. Late receipts, about 48,000 in 90 s, had probably used
up those sites' five repeats, so they waited for the next token.

| Option | Outcome |
| --- | --- |
| **Repeat after 50 ms without a TCP acknowledgement, outside the budget** | Chosen. It costs the gateway nothing, and the client one `getsockopt` for a request that is open after 50 ms. A kernel acknowledges for an overloaded gateway too, so the rule cannot move overload around |
| The same after 30 ms | Considered. Only Linux 6.15 bounds the delayed acknowledgement to 20 ms, and a proxy has its own kernel |
| A first receipt after 15 ms | Considered. A second write for every request |
| The surviving gateway tells its standby connections | Considered. 1,500 writes at its worst moment, and gateways would have to watch each other |
| Always send on both connections | Built; below |

The rule needs a request that was sent after the last acknowledgement. A busy site whose open requests had all been
acknowledged still needs the budget; four such requests took 1.3 to 2.1 s in a run with two stolen cores.

## The return
All sites of a silent gateway went back within a second of its first PING reply. A connection that was silent now has a
hold-down of a random 1 to 10 s. That also keeps sites off a slow gateway for most of the time. A hold-down that grows with
each silence was considered. The gain was not measured alone: a machine that returns after a power loss gets new connections,
which were already spread.

## Always sending on both connections
Substation networks do this (IEC 62439-3). The leader merges copies with equal site, ID, kind and fields before the log, and
answers both gateways. The code is `experiments/dual_send.patch`. One run of each on the 18 machines, one after the other, with rounds
and the same six machines cut off in turn:

| Client | Late in each trial | Late in the whole 54 s | Acceptance p50, p99, ms | Most steal time, cores |
| --- | --- | --- | --- | --- |
| Failover on silence | 7, 6, 1, 15, 0, 42 | 74 | 73, 130 | 0.81 |
| Both connections | 0, 43, 131, 0, 1, 623 | 3,678 | 77, 151 | 0.30 |

It does remove the discovery, but that is now only 50 ms, and it does nothing for the election. Its doubled load made stalls
without a fault worse, in the quieter of the two runs. It also halves what a gateway can carry. The merge is in Python, so a
compiled one would narrow the difference.

## Details for maintainers

**The Python client's rules in full.**

1. **Connect twice.** Put the region's gateways in a random order. Stay connected to the first that works, and to the
   next on another `host`. Send RECEIPT and PING on both, and requests on the first. A connection's
   *round trip* is the shortest time in which it has replied to HELLO or PING, at most `receipt_interval_ms` (50).
2. **Detect silence.** While it has outstanding requests and a leader, a gateway sends a response or a RECEIPT in every
   receipt interval. A slow decision is no reason to repeat. A connection is **silent** in these cases:

   | Case | Timeout |
   | --- | --- |
   | It has outstanding requests, and no frame has arrived since the last one or since it had none | 1.6 receipt intervals and a round trip |
   | TCP has acknowledged nothing since a request was sent (on Linux, `tcpi_unacked` and `tcpi_last_ack_recv`) | A receipt interval, at least 50 ms, and a round trip |
   | PING has no reply | 1 s |
   | A response is `no_leader` | At once |

3. **Repeat.** When a connection is silent or closes, repeat its requests on the other, and send new ones there.
   Keep a silent one open, and take the first final response from either. If both are
   silent, send new requests on the one that had a frame last. Unless TCP's acknowledgement is missing,
   repeat for silence at most five times in a row, then once in 2 s, and not on a silent connection with outstanding requests. After a close or a response that
   is not final, wait 2.5 to 5 ms, and twice as long each further time, up to 500 ms.
4. **Probe.** PING an idle connection every 5 to 10 s, and a silent one every second. A reply, a RECEIPT or a decision
   ends the silence, but prefer the other connection for a random 1 to 10 s more. Close a silent
   connection after 10 s without a frame, or after 2.8 s if it has outstanding requests.
5. **Reconnect slowly.** While one connection works, wait a random 1 to 10 s before each attempt to replace the other. If both are
   silent, wait 1 to 2 s before opening a third. Try an earlier gateway again after 4 to 40 s, or all sites end up on the same gateways.
6. **Leave a stopping gateway.** After GOAWAY, move to another connection as soon as one is open. Close the old one once it is idle.
