# The engine's loop

## Problem
A leader of 0.4.0 handled 4,000 frames in and 3,100 out each second, each with a Python callback, and needed the GIL for every one.
Two spinning Python threads in each leader made 79% of the requests late (both from the initial plan). [Stages](engine-stages.md) remove
Python from the protocol, but only if the loop that calls them is compiled too. Elections, snapshots, calls, the admin port and the
timers stay on asyncio, in the same thread, so that the two tiers share arrays without locks.

## Who waits
One of the two must block in `epoll_wait`, and be woken for the other.

| Option | Verdict |
| --- | --- |
| The engine on its own thread (only considered) | Every rare path would need a lock or a queue |
| The engine as a long callback in uvloop (only considered) | It must know uvloop's next timer and its descriptor, which are private |
| The engine's descriptor as a reader in uvloop | Built. Python and the GIL are needed at every wake-up. Aggregators and tests use it |
| **A selector whose `select(timeout)` runs the engine** (chosen) | asyncio's own loop passes its next timer as the timeout, and its epoll descriptor is one of the engine's. Only public interfaces |

`python -m benchmarks.engine_cost` echoes a frame of 256 bytes each millisecond, beside a Python timer every 10 ms. Three alternating runs
on four cores of a busy shared machine, in µs. CPU is the loop's for each frame, most of it the wake-up and the two system calls.

| Variant | CPU | Round trip p50 | With two spinning threads: CPU | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| uvloop and Python, as in 0.4.0 | 67, 59, 60 | 128, 110, 110 | 396, 318, 370 | 1,713, 1,471, 1,268 | 7,655, 7,177, 9,167 |
| Engine in uvloop, Python handler | 83, 96, 83 | 117, 138, 119 | 378, 259, 225 | 1,366, 834, 638 | 6,452, 6,823, 8,855 |
| Engine as the waiter, Python handler | 76, 95, 54 | 113, 131, 70 | 277, 276, 255 | 1,091, 1,097, 804 | 4,211, 4,651, 7,487 |
| Engine in uvloop, stage | 58, 72, 52 | 108, 128, 82 | 255, 201, 231 | 932, 480, 754 | 4,942, 6,249, 7,303 |
| **Engine as the waiter, stage** | **48, 49, 43** | **81, 90, 74** | **61, 58, 68** | **94, 84, 91** | **2,081, 2,878, 3,332** |

I expected compiled TLS to pay for the detour of a frame that still goes to Python. It does not: such a frame costs about 20 µs more than
before. The gain needs the stages. With them, only the waiter is independent of other threads, except at its Python timers.

## Details
- **Order.** A frame that needs Python stops its connection until Python has taken it. Python's sends empty the frame queue first.
- **Buffers** grow with `realloc`, so memory follows the bytes that a peer has really sent or left unread. A sparse mapping of each
  connection's limit was considered: 96 MiB of address space for each of up to 64 connections of a peer fails under strict overcommit.
  A backlog stays plaintext, because OpenSSL's memory BIO moves its whole content at each write after a read.
- **The deadline is a timerfd,** which has no timer slack, works in both variants and needs no Linux 5.11 (`epoll_pwait2`).
- **The wall clock** is `CLOCK_BOOTTIME` plus an offset that Python samples whenever it enters the engine. The fault tests shift
  `time.time_ns`, and a kernel that read `CLOCK_REALTIME` would have disagreed with Python in exactly those tests.
- **Keepalives.** I first left them to Python's timers, as rare. With three regions they took 2.5 ms of each second on a follower, all
  in four bursts. The engine now checks four connections in each pass, with the function that asyncio's connections use.
- **Lost packets** are rare enough for Python: while a link has spare connections, its destination's frames are diverted to `RedundantLink`.
- **The `SSL *`** comes from OpenSSL's callback for new sessions, so handshakes, ALPN and certificates stay with the `ssl` module. If the
  interpreter has a private OpenSSL, the connections stay on asyncio and every frame goes to its Python handler.

## A bug on the way
`buffer.end += copy_bytes(reserve_bytes(...), ...)` read `end` before `reserve_bytes` moved the content to the front. It corrupted the
stream only when a backlog was compacted, which the test with frames of 20 MB found.
