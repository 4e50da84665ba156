# What limits the throughput of one machine

## Problem
The targets are 300,000 single requests a second and 1,000,000 in batches of 500, with the default traffic. With the engine, a dedicated
32-core machine decided about 240,000 and 650,000. In batches, 2.3 of 8 million requests were late although the acceptance p99 was 180 ms,
and a load generator lagged by 880 ms. With single requests, one gateway showed 1.0 cores.

Unless stated, a figure is from one run of 8 s of `cerise bench shifts` on such a machine, most under `perf`. Runs marked * were disturbed.

## Batches: the busiest leader's loop
The late requests are reservations that gateways reject as `overloaded`, and those that their sites then withhold during the pause.

| Offered | Decided | Rejected by the busiest region's gateways; by all others | By a leader | Its leader's loop, cores |
| --- | --- | --- | --- | --- |
| 700,000 | 583,000 | 384,500; 19,500 | 0 | 0.93 |
| 1,000,000 of young traffic | 871,000 | 745,500; 54,500 | 0 | 0.96 |

That region is the source of 40% of the requests, and transit for many others. Of its loop's 0.93 cores, kernels took 0.57, Linux 0.13, Python 0.08,
copies 0.06 and TLS 0.05. Its follower applied the same entries in 0.42. The largest function, `apply_messages`, had 7%, so no local change gives the missing
factor of 1.7. Only considered: applying the messages of other regions' shifts on a second thread, or two logs for one region.

**Wrong guesses.** That the limits on delayed reads of old shifts reject the requests: no leader rejected one. And that the generators are the cause: at
700,000 the busiest of those with sessions used 0.29 cores. The lag was that of the one process with the client library, which makes a call for each request,
and was given 5,000 a second at about 200 µs each. It now gets 2,000, and the other generators send the rest. Under heavy overload the others do saturate,
because sessions handle each rejected request in Python (0.98 cores at 1,000,000*, a fifth of it for the first touch of a new machine's memory).

Rejections that a session would deliver unchanged, such as `not_found`, now end in the generator's kernels. That was not measured alone.

## Single requests: the servers' cores
**Wrong guess:** that sites were unevenly spread, and one gateway saturated. The busiest region's gateways have threads, and the busiest main thread of any used 0.45 cores.
But the benchmark gave 13 cores to generators and 3 to proxies. On the other 16, about 12 server threads were waiting at any time, and there were 14 to 18 elections.

| 300,000 offered | Decided | Acceptance p50; p99, ms | Elections | Waiting threads | Generators' cores |
| --- | --- | --- | --- | --- | --- |
| 12 generators | 198,000, 164,000 | 101; 1,490 and 99; 1,333 | 18, 18 | 11.9, 12.0 | 11.1, 10.9 |
| With coalescing above 15,000 writes a second | 180,000, 182,000* | 96; 1,270 and 121; 2,156* | 18, 14 | 12.0, 13.2 | 11.0, 11.4 |
| That, and huge pages for every heap (`GLIBC_TUNABLES`) | 214,000 | 79; 1,175 | 14 | 10.9 | 10.6 |
| That coalescing, and 9 generators | 226,000* | 75; 516* | 4 | 8.5 | 8.8 |

So generators now get at most 30% of the cores by default. The run with huge pages also had the least steal time, so it shows nothing, and they are not used.

### Coalescing
A gateway's time for a lone request is mostly cache misses on the socket and its TLS session, and a busy one also woke for each of the leader's frames.
So beyond a rate of writes, answers wait up to 8 ms, and sites are read every 2 ms. Answers at their deadline and after a change of leader do not wait.

The first threshold, 15,000 a second, gained nothing above. It missed eight of the twelve gateways, which had about 12,000 requests a second each, and the other four were
already behind and so batched. It is now 10,000, twice the busiest gateway's rate at the rated load. `benchmarks/gateway_cost.py --duration 2`, alternately on a busy shared machine:

| Requests a second | µs for each, without | With | Median latency without; with, ms |
| --- | --- | --- | --- |
| 14,000 | 33, 38, 35 | 25, 29, 26 | 40; 46 |
| 30,000 | 22, 27, 26 | 25, 22, 22 | 42; 49 |

[Single requests](single-requests.md) continues from here.

### Not kept
Entries 3 ms apart instead of 1 ms showed no gain. With two regions at 30,000 a second on four busy cores, replicas used 0.98 and 1.19 cores against 1.08 and 1.07.

Only considered:
- **io_uring for the sites' sockets.** It saves the entries into Linux, but the samples are in TCP and OpenSSL.
- **TLS records without libssl.** OpenSSL takes a quarter of a gateway's time, but a second implementation of the record layer is a security risk.
- **Reassembling frames in kernels.** A read that ends inside a frame still goes to Python. In batches, all Python took 0.05 cores of the busiest gateway.
