# The gateway in the engine

**Problem.** Its rules were kernels, but Python ran for each poll, each frame of the leader and each flush: 39% of its time at the rated load (from the initial plan).
After a small frame it also slept for 0.5 ms, which delayed the answers that arrived meanwhile.

All figures are from a shared 32-core virtual machine with a load average of 20 to 40, with the variants run alternately. Trust their CPU time more than their latency.
Unless stated they are from `benchmarks/gateway_cost.py`, whose stub leader answers after 38 ms.

## One step
`kernels/stages.py` has the step: it reads the sites, admits, queues a frame for the leader, expires deadlines, and writes all answers that the pass has collected.
The admission window, the socket delay's probe, PING and the lease's comparison with the clock moved into kernels too. Python gets HELLO, calls, HTTP, and reads that end inside a frame.

- **Answers wait for the step,** so that a site gets one write for several frames of the leader. Python can run in between and close the connection, so a sender's record is kept until its answers are written.
- **The lease's expiry is one shared array,** because it can also become earlier. The step compares it again after reading, since the process may have been paused.
- **Sites' sockets keep their own table.** It is indexed by descriptor, has no buffer for each connection, and divides large polls among threads. The engine's endpoints have three growing buffers each, and every pass scans them.
  Both call the same declarations of OpenSSL. Making 15,000 sites endpoints was only considered.

| | Release 0.4.0 | In the engine, pausing after each small frame |
| --- | --- | --- |
| µs a request at 2,000 a second | 102, 121, 78 | 89, 81, 81 |
| Median latency, ms | 40.6, 40.9, 40.4 | 39.6, 39.5, 39.5 |
| µs a request at 20,000 a second | 30, 28, 31 | 32, 27, 26 |
| Median latency, ms | 42.1, 41.9, 42.4 | 40.5, 39.9, 39.9 |
| HTTP requests for a second of the gateway's CPU (`cerise bench http`) | 13,700, 12,100 | 16,400, 15,400 |

I expected a third less CPU time. But at 2,000 a second, `send` takes 32% (on loopback it runs the receiver's TCP input and wakes it), sleeping and waking 17%, and OpenSSL 16%. The step made 6.8 system calls
and 1.1 context switches for each request; those that only set a timer or pause the input were about 1% of the time. At saturation Linux takes 58%, OpenSSL 29% and the kernels 3%, so one core still carries under 40,000 lone requests a second.
In single runs, two cores carried 50,000, and batches of 500 cost 0.47 µs a request at 800,000 a second.

## Spacing frames cost more than it saved
| µs a request | No pause | 0.5 ms | 1 ms |
| --- | --- | --- | --- |
| 2,000 a second | **71, 60, 77** | 96, 85, 92 | 65, 70, 76 |
| 5,000 | **60, 50, 58** | 68, 61, 55 | |
| 10,000 | 42, 41, 42 | 46, 39, 42 | |
| 20,000 | 32, 34, 32 | **28, 27, 28** | |

A pause ends with a timer's wake-up even if no request came. With Python in the path the saved frames paid for that. I feared that the leader would pay for the further frames instead,
but in a real cluster with 3,000 requests a second at each gateway, replicas used 0.81, 0.88 and 0.89 cores without the pause and 0.88, 0.87 and 0.94 with it. So a gateway now pauses only if it expects three requests in the interval,
which bounds a region's frames at about 12,000 a second. One run at 5,000 with the pause had a stall of 0.3 s, which was not traced.

## What still woke Python
Each return to Python cost about 180 µs, because its code and data had left the caches.

| Change | Gain |
| --- | --- |
| A kernel takes the leader's repeated announcements, and Python sees one in 250 ms | 46 fewer returns a second; not measured alone |
| A kernel collects revocation frames, and Python takes them every 25 ms, or before it serves anything | In a real cluster with default traffic, 70 returns a second instead of 260, and 0.17 cores instead of 0.20 (one run each) |
| The check for expired tokens compares two numbers for each connection | Not measured alone |

Porting the revocation registry (considered) would gain at most the remaining 12% of Python.

## Many sites connect at once
With `--reconnections 15000` beside 5,000 requests a second, the gateway accepted 640 connections a second, and the slowest request took 144 and 172 ms. Handshakes were not the cause: they run in slices.
Python's full garbage collections were, which took 29, 54 and 125 ms as the connections grew. They now run only if the heap has grown by more than the connections explain. The slowest request then took 55 ms (one run).
Freezing the objects after each young collection (considered) would leak every cycle that was alive at that moment.
