# TLS between nodes

Superseded in part by [the engine's loop](engine-loop.md), which reads and writes the frames of replicas and gateways.

## Problem
A leader sends and receives several small frames for every log entry, and rounds move chunks of
several MB. The cost of a frame is therefore on the path of every shift. Raft also needs an append
to reach the kernel before the leader starts its own disk write, so that the two overlap.

## Options
`python experiments/tls_transports.py` bounces frames between two ends in one process and reports
the CPU time to send and receive one. Three alternating runs on a heavily loaded shared machine
(Python 3.11, OpenSSL 3.0.19), so differences below about 20% are noise.

| Option | 256 B | 64 KiB | 4 MiB |
| --- | --- | --- | --- |
| Raw socket, `MemoryBIO`, `recv(256 KiB)` | 11.6-15.9 us | 78-125 us | 379-555 MB/s |
| The same with `recv_into` a shared buffer (chosen) | 12.1-13.2 us | 68-84 us | 541-690 MB/s |
| Non-blocking `SSLSocket` on `add_reader` | 15.0-15.8 us | 98-137 us | 425-470 MB/s |
| uvloop TLS with `BufferedProtocol` | 14.3-14.8 us | 100-115 us | 463-474 MB/s |

The gain is small. What decided it is control: uvloop's transport may defer a write to the end of
the loop iteration, and `SSLSocket` makes a system call for each 16 KiB record, two when reading.
With memory buffers a frame of any size is one `send`, made before `Connection.send` returns.

`recv(262144)` allocates its result before it knows the size. `strace -c` showed one `mmap`, one
`mremap` and one `munmap` for each of 1,000 one-byte reads. The shared buffer removes all three.

## Detecting dead connections
- TCP keepalive and `TCP_USER_TIMEOUT` (only considered) see neither a paused peer nor a proxy that
  holds data, because the kernel at the other end still acknowledges.
- Ping and reply (only considered) time out wrongly when the ping queues behind a large upload on a
  slow link. So each end sends keepalives on its own, and any received byte counts.
- The idle time is counted in timer calls, not read from a clock. A process that was itself paused
  for 3 s would otherwise close every connection on waking, before reading what is waiting on them.
- A connection attempt is abandoned after 1 s, so that recovery after a partition does not wait for
  the kernel's exponential SYN backoff.

## Unauthenticated connections
Refusing new connections at the limit would let 256 silent sockets lock out the real peers for the
whole handshake timeout. The listener closes the oldest unfinished handshake instead.

## Congestion control
The test machines default to BBR, which paces each connection at the rate that it has observed. On
18 separate machines at 25,000 shifts a second, CUBIC lowered the acceptance p50 by 5 ms and the p99
by 8 ms. Every socket now selects CUBIC, or Reno where the kernel does not permit that.

## Bug: a replaced node stayed authorized
The peer's key was compared with the manifest only at the handshake, so a node whose key had been
replaced kept its open connections for ever. A review found it. Connections now repeat the check
whenever the manifest's keys change.
