# The gateway's listener and request path

Superseded by [the gateway in the engine](gateway-engine.md), as to what Python does and how frames are spaced.

**Problem.** The gateway holds the only per-request Python, so its cost per message decides how many
cores 250,000 requests a second need. The initial plan gives 18-24k/s for uvloop's `Protocol`, 38-41k/s
for `BufferedProtocol` and 46-47k/s for epoll with `SSLSocket`, on Python 3.13.

## Listener

`experiments/site_listener/compare.py`: a TLS echo over 2,400 connections, Python 3.11, OpenSSL 3.0,
on a quiet 32-core machine. Requests per CPU second, three runs.

| Option | Run 1 | Run 2 | Run 3 | KiB a connection |
| --- | --- | --- | --- | --- |
| uvloop `Protocol` | 25,500 | 28,100 | 29,800 | 32 |
| uvloop `BufferedProtocol` | 20,600 | 27,100 | 29,400 | 31 |
| epoll with `SSLSocket`, no write buffer | 32,500 | 37,000 | 37,300 | 15 |
| epoll with `MemoryBIO`, inside uvloop (chosen) | 26,500 | 39,000 | 29,400 | 19 |

The initial plan's gap between the two uvloop variants did not appear. I guessed that `MemoryBIO` would
beat `SSLSocket` by saving a system call. It did in one run of three, its range overlaps uvloop's,
and three more runs on a shared machine put it level with `SSLSocket`. So speed did not decide, and
`SSLSocket` may be up to 25% faster for one record per read. Two other properties did:

- With its own poller, the gateway can keep unauthenticated sockets in a second epoll set and give
  that set a quarter of a busy loop. asyncio runs every handshake that is ready.
- One `read` takes all of a connection's records, so an overloaded gateway batches by itself. With
  2,400 connections, two gateways decided 127,000 single requests a second (shared machine, one run,
  with late answers), about twice their rate at one record per read.

Handshakes on a thread were only considered.

## Request path

In the first design, unanswered requests live in a ring of NumPy arrays indexed by the tag. That costs 0.1-0.2 µs a
request in batches of 500, but 30 µs for a batch of one. A second, scalar path for single requests
was considered: in a profile at 2,000 requests a second, the array code was about a third of the
gateway's busy samples, and a second path would repeat the rules on `rejected` and `unknown`. Numba
would add 160 MB to each gateway (design figure). Skipping the sort when all senders differ took a
batch of 2 from 21 to 17 µs a request and one of 16 from 4.7 to 3.7 (shared machine, one run each).

**Spacing frames.** The first version sent one frame per loop iteration. On separate machines the
busiest leader then spent 26% of its loop reading 10,000 one-request frames a second, and got 28,000
a second from 14 gateways. Small batches now wait 0.3 ms for each gateway in the region. With two
gateways at 3,000/s each, alternately on a quiet machine:

| | Refusal p50 ms | Refusal p99 ms | Acceptance p99 ms | Gateway cores |
| --- | --- | --- | --- | --- |
| Every iteration | 4.95, 2.30, 2.28 | 16.5, 4.4, 3.8 | 61.9, 45.9, 45.8 | 2.08, 2.00, 1.97 |
| 0.6 ms apart | 5.27, 2.75, 2.64 | 14.1, 4.8, 4.3 | 64.2, 45.0, 45.3 | 1.96, 1.89, 1.86 |

At that size it is a trade: 0.4 ms on a refusal for 6% of gateway CPU. It stays because it bounds
the leader's frames at any gateway count. The gain at 14 gateways was not measured on its own here.

## Closing the gap to a relay

`benchmarks/gateway_cost.py` runs a gateway, and a relay with the same sockets and no logic, against a stub
leader. Microseconds of CPU time for each request, old and new alternately on a quiet 32-core machine:

| Requests a second | Ring of arrays | Relay beside it | **Frames in a dictionary** | Relay beside it |
| --- | --- | --- | --- | --- |
| 2,000 | 158, 168, 172 | 93, 103, 104 | 122, 134, 127 | 95, 103, 93 |
| 20,000 | 41, 43, 44 | 30, 30, 29 | 34, 42, 35 | 31, 34, 29 |

At the alliance's load a batch has one or two requests, so the ring was the wrong design, and wake-ups cost
more than the requests. The steps, as multiples of the relay at 2,000 a second (shared machine, one run each):

| Step | Ratio |
| --- | --- |
| Before | 1.58 |
| No NumPy for a lone request, and a 0.5 ms sleep after a flush instead of a timer | 1.52 |
| Encoding at admission, a direct path for a lone acceptance, and ticks only when something is due | 1.23 |

I had expected the first step to be the large one. Without sockets it took a batch of one from 14 to 6 µs,
but the real process runs with cold caches, where every function call and timer counts. The price is in
large batches: 0.4 µs a request instead of 0.1 in frames of 500, and 2 to 4 instead of 1.4 for 128 singles.

Letting the leader's frames clock the gateway's was considered. A leader that drains its sockets once an
iteration already merges a gateway's frames into one read, and a wait in the gateway adds latency unless the
two are in phase.

**One TLS stream.** The listener had its own copy of the TLS code. Requests per CPU second, same method as above:

| Option | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| uvloop `Protocol` | 16,200 | 14,500 | 16,900 |
| uvloop `BufferedProtocol` | 32,800 | 26,700 | 31,200 |
| The listener's own TLS code (`experiments/site_listener/inline_stream.py`) | 35,600 | 35,400 | 26,900 |
| **The listener on the nodes' `TlsStream`** | 37,700 | 35,000 | 26,400 |
| A bare epoll loop with `SSLSocket` | 52,500 | 41,600 | 29,800 |

The copy gained nothing, so it is gone. The last row has no handlers, write buffer or event loop. An equally
bare loop with `MemoryBIO` was 3 to 10% behind it on a shared machine, which does not pay for a second stack.

## Many revocations

A site with 300,000 unacknowledged revocations got them as one frame of 19 MB, and was dropped as a slow
reader. They are now kept in pages of 128, and a tick sends at most one page to each of 32 connections.
Three million take about 300 MB. Storing one costs 6 µs on a heavily loaded machine; searching whole records
instead of their IDs cost 15 µs when the IDs were mostly zeros, and a sorted page gained nothing.

Pacing alone was not enough. The Python client started a task for each revocation, fell behind its sockets,
timed out and reconnected: after 80 s it had acknowledged 25,000 and lost 19 connections. With a queue and
128 callbacks at once it acknowledged all 300,000 in 40 s, and got each exactly once.

## Found in review

- One read of 64 KiB could hold 8,000 pings or 1,600 shed requests, each with its own write. Requests
  from one read are now one submission, and other frames are limited to 32.
- A client without a token could hold 8 MiB by pipelining requests for the public OpenAPI page.
- A revoked token worked until the next one-second sweep. It is now checked when the revocation
  arrives.

## Stopping

[GOAWAY](rolling-restart.md) has replaced the first design, in which a stopping gateway only closed
connections between requests. With 500 Python clients in one process at
1,250 requests a second (shared machine, logs in memory), restarting every gateway gave 0 to 208
late answers in six runs at 500 closes a second, and none in three runs at 150. The likely cause is
that process's own handshakes. The rate then started at 150 and grew so that all finished within 4 s.
I first blamed the restart for stalls of 300 ms that also occurred without one, on the shared disk.
