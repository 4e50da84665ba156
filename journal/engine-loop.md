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

Two more were found by counting. Each io_uring completion interrupts `epoll_wait`, which the engine first took for a signal: 250 needless
returns to Python each second on a follower. And a frame kind of an `IntEnum` selected a new overload, so a replica with a cold cache
compiled a kernel for 5 s at its first frame to a gateway. The engine's kernels now refuse to compile after their loading.

## What each step gained
Cores of the loop of the busiest leader and of a follower, with three regions at 3,000 requests a second. Each row is one run on four
cores of a busy machine, and adds to the one above, so only large differences count.

| Compiled | Leader | Its Python | Follower | Its Python |
| --- | --- | --- | --- | --- |
| The I/O loop alone; entries 2 ms apart, on saturated cores | 0.35 | 0.33 | 0.15 | 0.11 |
| Raft, `apply` and stream frames; about twice the steps | 0.50 | 0.41 | 0.17 | 0.12 |
| Admission, `propose`, `deliver` and the log writer | 0.26 | 0.11 | 0.10 | 0.04 |

Raft's and the leader's ticks were then most of the remaining Python, and were compiled last. The whole, on a dedicated 32-core machine with
six regions at 25,000 requests a second for 15 s, in alternating runs (`cerise bench shifts`):

| | 0.4.0 | d5c9a40b |
| --- | --- | --- |
| Acceptance p50, ms | 55.5, 52.9, 52.9 | 37.4, 36.9, 37.2 |
| Acceptance p99, ms | 77.5, 65.7, 74.1 | 60.4, 65.7, 92.6 (disturbed) |
| Steal, cores | 0.45, 0.04, 0.15 | 0.06, 0.21, 0.64 |
| Replicas' cores; the busiest | 8.7, 8.3, 8.3; 0.88, 0.85, 0.86 | 5.0, 4.3, 4.5; 0.52, 0.47, 0.48 |
| Gateways' cores | 3.2, 3.0, 3.1 | 2.8, 2.6, 2.7 |

`experiments/python_costs/run.py`, after each of these runs, found 0.04 cores of Python on the busiest leader and 0.015 on a follower, in
about 110 and 60 returns a second, nearly all for timers and periodic checks. The leader's longest iteration in 4 s was 18.2, 4.8 and 3.6 ms.

**The p99 fell much less than the median** (superseded by [acceptance-tail.md](acceptance-tail.md), which has the cause). Over those six runs it rose strictly with the steal time: 49 ms at 0.01
cores, 57 at 0.05, 60 at 0.06, 66 at 0.21, 67 at 0.29 and 93 at 0.64. An acceptance crosses about ten processes, so a stall of any one
core can reach it. The 12 ms above the median at 0.01 cores may be the disk that 18 logs share. `experiments/tail_causes.py` relates the
slow acceptances to both; it has run only on a busy machine.

**Before the activation** every frame and entry passes through Python and a codec. With two regions at 6,000 requests a second on four busy
cores, in alternating runs, replicas took 2.03, 1.88 and 1.92 cores against 0.4.0's 1.53, 1.77 and 1.64, and the busiest 0.51, 0.47 and 0.48
against 0.41, 0.48 and 0.45. The p50 was 49, 54 and 54 ms against 50, 51 and 49. The cost is spread over the conversions.

## The sender thread
Superseded in part by [a thread for saturated leaders](batch-roofline.md#a-sender-thread).

0.4.0 moved large sends to a thread, for a gain of 0.03 cores. It cannot share a TLS session with the engine, so I measured what it could
take instead of porting it. With two regions at 150,000 requests a second in batches of 500, `perf` put 37 ms of each second of a leader's
loop in `send`, and 24 ms in OpenSSL for both directions, of 423 ms. At 5,000 single requests a second it was 52 and 23 ms of 348. So the
cost is for each system call, not each byte, and waking a thread costs as much. The thread is deleted.
