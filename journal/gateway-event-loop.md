# The gateway's listener and request path

**Problem.** The gateway holds the only per-request Python, so its cost per message decides how many
cores 250,000 requests a second need. The design files give 18-24k/s for uvloop's `Protocol`, 38-41k/s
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

The design's gap between the two uvloop variants did not appear. I guessed that `MemoryBIO` would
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

Unanswered requests live in a ring of NumPy arrays indexed by the tag. That costs 0.1-0.2 µs a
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
