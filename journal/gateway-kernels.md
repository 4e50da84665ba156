# The gateway's request path in kernels

Superseded by [the gateway in the engine](gateway-engine.md), as to what Python does and how frames are spaced.

**Problem.** A saturated gateway spent 69 µs on a single request, 38 of them in Python, and 3.8 µs on
a request in a batch (the initial plan's profile, not repeated). Its roofline is about 26 µs: 17 in
Linux for one `recv` and one `send`, 4 in TLS, and 5 for the rest. The rules were also written three
times: for a lone request, for a small frame and for an array.

All figures are from `benchmarks/gateway_cost.py` or `cerise bench shifts` on one 8-core virtual
machine, with the variants run alternately. Its host often withheld cores, which is given where it
exceeded 0.3. "Before" is the gateway of e84b890.

## The rules

`gateway/kernels` has each rule once, for singles, batches and HTTP. Python runs once for each poll
and each frame of the leader, and for every read that is not only whole request frames.

- **State is one record.** Passing the record itself took 1.4 ms a call for a test record of 20 MB,
  and a one-element array of it 0.6 µs.
- **A tag is a sequence number whose slot is free.** A plain ring would let one slow request block
  it, and a free list would repeat tags soon. Skipping occupied slots keeps arrival order, so three
  cursors replace three queues. The two alternatives were only considered.
- **Site budgets are a set-associative table** that replaces the fullest bucket, since a full bucket
  equals none. A dictionary would need Python for each answer.
- **Bounds checks are always on.** The kernel cache does not distinguish a checked build, and
  all kernels together are 4% of a saturated gateway. A fuzz target compares the kernel with the
  Python parser: a million mutated inputs, without coverage guidance, found no difference.
- **Huge pages were a mistake.** NumPy requests them for large arrays. With them, the p99 at 2,000
  requests a second was 212 and 145 ms; with an anonymous mapping, 50 (one run, then 42 to 52).

## Who makes the socket and TLS calls

| µs for each single request, one core | Saturated | At 2,000 a second |
| --- | --- | --- |
| Before (up to 0.6 cores withheld) | 81, 83, 80 at 14,000 offered, which it could not carry | See below |
| Python, through `ssl`, with the same kernels (`experiments/gateway_python_sockets.patch`) | 33, 30, 33 at 30,000 offered | 161, 130, 169 |
| **Kernels, through OpenSSL's public API** | 24, 23, 25 at 40,000 offered | 163, 107, 148 |

Each of the last two rows fell behind in one run of three. So the rules in kernels gained most, and
Python's calls would have met the target of 35 µs. The kernels' calls are a quarter cheaper, and need
no GIL, which lets threads share them. They cost 220 lines of `ctypes`, a second place for the TLS
settings, and a shared OpenSSL library. Handshakes, buffering and limits remain those of `TlsServer`.

A profile at 25,000 a second has 55% in Linux, 29% in OpenSSL, 5% in libc, 7% in Python and 4% in
kernels. OpenSSL takes more than the roofline's 4 µs, probably for cache misses on 1,500 sessions.
Memory buffers shared by all connections, kernel TLS and an own record layer were only considered:
the first risks passing one client's bytes to another's session, and the last is cryptographic code.

## Several cores

A poll of 48 or more sockets is divided among threads by descriptor, and so is a batch of writes. The
loop takes a shard itself, and also the shard of any thread that has not woken by then. The rules stay
on one thread, so there is one window, one link to the leader and no lock. Processes that share a port
were only considered: each would need its own link and admission, or a protocol between them.

| Offered a second | Cores allowed | Accepted in time | Cores used |
| --- | --- | --- | --- |
| 60,000 | 1 | 20,000; 5,000 and 10,000 with 0.7 and 0.6 cores withheld | 0.8; 0.6, 0.7 |
| 60,000 | 4 | All; 21,000 and 6,000 with 0.9 and 1.5 cores withheld | 1.9; 1.0, 0.7 |
| 80,000 | 4 | All, twice; 34,000 and 10,000 with 0.7 and 0.5 cores withheld | 2.3, 2.0; 1.3, 0.9 |
| 100,000 | 4 | 61,000, 43,000, 76,000 | 1.7, 1.5, 2.1 |

The benchmark's clients ignore pauses, so after one stall the gateway suspended them for up to 0.8 s,
and throughput fell far below capacity. The first run at 80,000 used all threads from 48 sockets on; later ones
use one for every 24. Whether the clients, the stub leader or the gateway fails first at 100,000 is
not known, and neither is what a thread costs when it loses its core within a shard.

## Batches, the ordinary rate, and the price

| | Before | After |
| --- | --- | --- |
| µs a request in batches of 500, at 400,000 a second (0.2 to 0.8 cores withheld) | 2.04, 2.07, 1.89 | 1.13, 1.17, 1.08 |
| The same at 200,000 a second | 2.92, 2.96, 2.88 | 1.79, 1.75, 1.74 |
| µs a single request at 2,000 a second (0.2 to 0.7 cores withheld) | 206, 226, 212 | 186, 188, 186 |
| The same: median latency, ms | 42.2, 43.4, 43.5 | 41.8, 43.3, 43.3 |
| Two regions at 8,300 a second: cores of four gateways (0.3 to 1.4 cores withheld) | 1.61, 1.64, 1.63 | 1.45, 1.41, 1.40 |
| The same: acceptance p99, ms; and one further, undisturbed pair | 94, 148, 112; 79 | 111, 126, 135; 78 |
| HTTP, single shifts a second | 10,400, 8,200, 8,500 | 10,300, 9,400, 8,600 |
| `cerise node run` until it listens, s | 0.9, 0.8, 0.8 | 1.5, 1.4, 1.3 |
| Resident memory at start, MB | 71 | 169 |

The Python relay took 155 µs at 2,000 a second in three runs, and the gateway 185 in one just before
them. There, wake-ups and the frame to the leader dominate, and Python is about a third. A longer
flush interval would save more, but adds latency, and was not tried. A cold kernel cache adds 15 s to
a first start.

## The load generator

It uses the same TLS kernels, and keeps its direct requests in arrays. One generator at 14,000 single
requests a second, with the process of the library's sites:

| | Cores | Lag p99, ms |
| --- | --- | --- |
| Before | 1.12, 1.08, 1.12 | 161, 21, 152 |
| After | 0.93, 0.92, 1.01 | 17, 18, 42 |

That is 66 µs a request, against about 100 for a gateway in the same runs, so the target of half is missed.
The TLS kernels take 54% of its time, because on loopback a `send` also runs the receiver's TCP input
and wakes it. Preparing messages takes 12%, and acknowledgements and pings through sessions 10%.

## `cancelling` at the deadline

It was answered after 150 ms ([answer times](answer-times.md)). A release that took a little longer
then needed a repeat, which was late. It now waits for the same timeout as `unknown`, 15 ms before the
deadline. The effect was not measured here.
