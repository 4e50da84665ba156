# 300,000 single requests a second on one machine

## Problem
A dedicated 32-core machine decided 233,000 to 245,000 of 300,000 offered, with an acceptance p99 of 0.9 s. [The first analysis](saturation.md) blamed the servers' lack of cores.
Unless stated, a figure is from one run of 7 or 8 s of `cerise bench shifts --rate 300000` on such a machine, with every answer checked. Runs marked * were disturbed.

## Roofline
`benchmarks/message_cost.py` moves small TLS messages over loopback with no logic and no waiting. On the dedicated machine one costs its writer 15 µs and its reader 6.5.
The writer also runs the receiver's TCP input, and OpenSSL takes 40% of the sum. At 300,000 a second, a request makes 0.94 messages to a gateway, and about 0.55 back, revocations included.

| µs for each request at 300,000 a second | Messages alone | Measured | Of that: Linux; OpenSSL; Python; kernels |
| --- | --- | --- | --- |
| Gateways | 0.94 × 6.5 + 0.55 × 15 = 14.4 | 24.3 (7.3 cores) | 53%; 26%; 10%; 5% |
| Load generators | 0.94 × 15 + 0.55 × 6.5 = 17.7 | 26.8 (8.0 cores) | 51%; 21%; 16%; 4% |
| Replicas | | 26 (7.8 cores) | 33%; 5%; 7%; 43% |

The shares are from `perf` at 250,000, and the message's cost from another host of that kind. So gateways and generators are within twice their limit. With the replicas as they are,
the limit on 30 cores is about 520,000 a second. Nine generators can send about 320,000 without joining frames.

## Fewer writes
A write costs the same whatever it holds, so the only large lever is their number. Waiting up to 8 ms saved a quarter of a busy gateway's. Now, if that does not bring it to 10,000 a second,
the answers of a site that has further open requests wait for those, until its next receipt would be due or a request has used half of the deadline. The write replaces the receipt.
So a site hears as often as before, a site with one request does not wait, and the wait makes no answer late. An `overloaded` answer does not wait either, because it reduces the load.

`simulate_sites` in `tests/gateway/test_coalescing.py` runs the real kernels in simulated time, with 750 equally busy sites:

| Requests a second; the leader's latency, ms | Writes for each request, before | After | p50; p99 before, ms | After |
| --- | --- | --- | --- | --- |
| 5,000; 42 | 1.00 | 1.00 | 42; 42 | 42; 42 |
| 5,000; 55 | 1.67 | 1.67 | 55; 55 | 55; 55 |
| 18,000; 42 | 0.91 | 0.76 | 45; 49 | 47; 81 |
| 18,000; 55 | 1.19 | 0.89 | 58; 62 | 65; 99 |
| 60,000; 42 | 0.74 | 0.34 | 46; 50 | 58; 87 |
| 60,000; 55 | 0.76 | 0.35 | 59; 63 | 72; 98 |

The price is a p99 of about 100 ms above 12,000 requests a second at one gateway, which is over twice the busiest one's share of the rated load. The second row shows
that receipts add two thirds once decisions take over 50 ms. This change was not run alone on the dedicated machine.
**A mistake:** the wait first scaled with `deadline_ms` alone. `benchmarks/gateway_cost.py`, whose deadline is long, showed a p99 of 275 ms. It now ends at an age of 100 ms at most.

## What failed next was admission
With that change the machine carried the load, but most runs rejected 2 to 4% of it, all in the busiest region, in episodes of 1 to 1.5 s. Each variant ran once, in this order, on one machine:

| Variant | Decided | p99; p99.9, ms | Rejected | Gateways' cores | Generators' lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| Threads share a batch of 48 sockets or more | 282,000 | 180; 234 | 125,000 | 7.9 | 63 |
| Only one of 200 or more (as in the rows below) | 288,000 | 146; 189 | 83,000 | 7.4 | 42 |
| No threads, and a third gateway in the busiest region | 291,000 | 155; 210 | 64,000 | 7.4 | 66 |
| **A window with twice the headroom** | 300,000 | 118; 150 | 0 | 7.4 | 3 |
| 10 generators instead of 9, and 2 cores for proxies instead of 3 | 292,000 | 150; 243 | 59,000 | 7.4 | 33 |
| That, with the third gateway and the headroom | 292,000 | 203; 1,030 | 53,000 | 7.6 | 79 |
| **The headroom, and sites read every 8 ms instead of 2** | 300,000 | 106; 114 | 0 | 7.3 | 4 |
| 11 generators, third gateway, headroom, 4 ms | 281,000 | 235; 1,084 | 133,000 | 7.4 | 46 |

In the second row only 736 answers took over 200 ms, but 74,000 requests were rejected. The window was for 150 ms only while no decision took 70 ms, and near saturation some always do.
It was then for 100 ms, so a short stall filled it. Each rejected connection lengthens the next one's pause, which within 50 ms pauses most sites for half a second.
The generators then handle the rejections in Python and fall behind, so their lag was an effect and not the cause.

**Until a request is shed, the window now also covers 60 ms at the throughput of the last 0.4 s.** At this rate that is about the doubled headroom, and in a region that has
not shown such a rate it is little. **My first rule was wrong:** it kept the window at 150 ms until a request was shed. That also applied at the start of an overload, where
`test_overload.py` found requests that reached their deadline.
A thread needs 80 sockets of a batch instead of 24. Sites are read every 4 ms: with 8, a tick and that wait would use nearly all of the 15 ms by which a gateway answers before the deadline.
With nine generators the proxies, which use 0.85 cores, get two instead of three. The stalls of a second in two rows were not traced.

**Wrong guess:** that generators need more cores. Every run with more of them was worse.

## The load generator
It now takes REVOCATIONS frames in its kernels, and logs the acknowledgements of 5 ms together. Before, a read with a revocation also sent its answers through the Python session.
Revocations and those answers had 5.6% of one generator's sampled stacks at 33,000 a second, and now have 1.4% at 50,000.

**Is the benchmark still as strict with nine generators instead of twelve?** Every request is still sent, timed from its scheduled time and checked. Two things depend on the number:

- A generator that is behind joins a site's overdue frames in one write, which spares the gateways reads. The report now has `frames_per_write`. It is 1.06 at 300,000, and 1.3 in a burst of twice that.
- Sites are ranked within their generator, so by calculation the busiest site's share rises from 0.73% to 0.87% of its region's. That shares slightly more writes.

The lower limit on the client library's process, 2,000 requests a second, applies only to batches of five or more. The others send what it does not.

## Tried without gain
One thread wrote and read batches of 16 messages on 1,200 to 2,000 connections. The variants alternated within one process on a busy machine.

| Variant | µs for a message, against the same run's baseline |
| --- | --- |
| Encrypt the whole batch and then send it, and likewise for reads, to keep each phase's code in the cache | 14.4 against 15.0 |
| That, and prefetching the next `SSL` object | 14.3 against 15.0 |
| AES-128-GCM; ChaCha20-Poly1305 | 18.0; 18.9 against 18.2 |
| Record buffers kept for each connection | 18.6 against 18.2 |
| OpenSSL's read-ahead | 17.2 against 18.2, half of it in phases that it cannot affect |

Only considered:
- **A record layer of our own,** with keys from OpenSSL's handshake. OpenSSL 3.0 takes 5.7 of a message's 14.4 µs, and a quarter of gateways and generators. It is the largest headroom left,
  but in a gateway it is a second implementation of TLS's most exposed part.
- **Compiled proxies.** They use 0.85 cores at 300,000 a second, and 0.93 at 25,000.
- **Fewer TCP acknowledgements.** They are a third of the segments, but failover and the recovery of lost packets rely on their timing.

## Results
**The final rule has not run on the dedicated machine, and neither has an aged store at 250,000.** The first rule ran alternately with the previous code for 10 s each, on a host that **disturbed every run**. The parentheses have the cores that it withheld.

| Decided of 300,000 | | | |
| --- | --- | --- | --- |
| Before | 226,000 (1.7) | 201,000 (2.8) | 152,000 (5.5) |
| After | 269,000 (0.7) | 109,000 (7.9) | 186,000 (5.4) |

No check failed. Generators and servers together need 24 of the 32 cores, and the generators are 90% busy, so a host that takes several cores ends the measurement:
with 6 withheld, the generators of a burst fell 5 s behind, and the run says nothing about the servers.

**Open: a stall of the busiest region 0.5 to 1 s after the load starts,** in about half of the runs of both versions. Its median latency is then 130 to 900 ms. The suspect is the log's segments,
which on a new cluster grow from 1 to 16 MiB: 18 replicas zero-fill up to 0.5 GB on the one disk in that second, and a fill may hold a full log for 0.2 s. That was read from the code, and [a trace](sustained-saturation.md#the-stall-in-a-saturated-runs-first-second) shows the first seals instead.

## Overload
With the variants of the table's third row, and a burst from 150,000 to 600,000 for 5 s, 348,000 a second were decided in time. That is more than at any steady rate, since the generators join frames.
There was no election, and the last late request was sent 0.95 s after the burst. But 5% of the burst's requests had no response within 200 ms, and the rejections' p99 was 421 ms.
Nearly half of those were sent over 100 ms late: a generator that is fully busy at the peak cannot also run a session for each rejection, which had about 13% of its samples. With 11 generators only
274,000 were timely, and 6% missed. A third of those were in the burst's first half second, before the windows had shrunk. So one machine cannot show that the rest is rejected in time.

[Old clients' repeats](bugs/gateways/careless-clients-prolong-overload.md) now yield to new requests. That is confirmed only in simulated time.

| Beside one site's 25,000 a second, at the rated load | None | `lookups` | `cancellations` | `plain` | `unfit` |
| --- | --- | --- | --- | --- | --- |
| Acceptance p99 in one run of 6 s, ms | 43.3 | 42.3 | 43.7 | 48.3 | 52.6* |

The last two ran on another host, which withheld 0.5 and 0.7 cores. All are within 1.25 times the first.

## The rated load
Gateways use 2.2 cores at 25,000 a second, or 86 µs a request, and that did not change. There nothing is shared: a request is about 3.5 messages, those to and from the leader included,
which alone cost a gateway about 40 µs. The rest is wake-ups and the cache misses after them. A gateway at 2,000 a second had 28% of its samples in `send`, 21% in OpenSSL, 17% in Python,
12% in `epoll_wait`, 5% in `recv` and 7% in kernels. Half of the Python delivers revocations. None of these, only considered, would close the gap of 0.8 cores to the floor:

| Option | Estimated gain, cores | Price |
| --- | --- | --- |
| Read the sites only when the leader's answers arrive, once a millisecond | 0.4 | About 0.5 ms for every request, and the p99 is not below the floor's either |
| Deliver revocations every 100 ms instead of 25 | 0.1 | A curtailed load runs that much longer |
| Clear OpenSSL's error queue once for each entry into the engine | 0.05 | Every other user of the queue must be known |
