# Decisions under packet loss

## Problem
With 1% of packets lost, 546 decisions were late in 6 s at 25,000 requests a second (a figure from the
initial plan). Linux waits at least 200 ms before it retransmits a packet that no later one exposes as lost.

## One connection
`experiments/packet_loss.py` echoes frames between virtual machines that each lose 1% of what they send,
with an MTU of 1,500. All option sets run at the same time, for 40 s, once. The table has the round trip at
p99 and p99.9, in ms. *Short timers* are `TCP_RTO_MIN_US` and `TCP_DELACK_MAX_US` at 20 ms, and
`TCP_THIN_LINEAR_TIMEOUTS`.

| Traffic | CUBIC | CUBIC, short timers | Reno, short timers | BBR, short timers |
| --- | --- | --- | --- | --- |
| 2 ms apart, 100 B every 360 ms, as from a site | 209, 215 | 29, 34 | 29, 36 | 29, 33 |
| 2 ms apart, 100 B every 10 ms, like heartbeats | 14, 153 | 14, 28 | 14, 25 | 14, 23 |
| 30 ms apart, 300 B every 10 ms | 74, 293 | 72, 105 | 72, 88 | 73, 102 |
| 30 ms apart, 300 B every 2 ms | 87, 116 | 87, 116 | 83, 126 | 73, 102 |

Every socket now has the short timers. They need Linux 6.15.

A busy stream has a worse problem: each loss shrinks the congestion window. At 0.5 MB/s the median round trip
was 1.3 to 1.6 s with CUBIC or Reno, and 0.5 s with BBR. At 1.5 MB/s, about the busiest stream's rate, it
was 12 to 14 s, which means that a connection carried 0.45 to 0.5 MB/s. BBR's median was then 132 ms, and its
p99 5.4 s.

## Options for the streams between regions
| Option | Outcome |
| --- | --- |
| BBR | Stalls of seconds, above, and [5 ms slower](transport.md) without loss |
| UDP or QUIC | Considered. A second transport, with its own encryption and Python for each packet |
| Always use many connections | Considered. Every new leader would spend its first moments on handshakes |
| **Send each frame twice over spare connections, once the kernel reports losses** | Chosen. The inbox already accepts duplicated and reordered chunks, and a healthy path pays nothing. The first moments of a loss still use one connection |

## The whole system
Three regions on nine virtual machines, 30 ms apart, 15,000 requests a second from 4,500 sites, and 1% loss
from every machine, with an MTU of 60,000. Each run has 300,000 requests. The variants ran one after another,
not alternately, before the replica's loop was rebuilt.

| Variant | Late decisions | Refused as `timeout` | Acceptance p99, ms |
| --- | --- | --- | --- |
| No loss | 0 | 0 | 91 |
| The kernel's timers, with the client's failover | 258, 1,052 | 0, 0 | 143, 154 |
| Short timers | 0, 7, 1 | 0, 86, 0 | 121, 124, 115 |
| Short timers and spare connections | 0, 111, 0 | 0, 222, 0 | 107, 114, 102 |

Of the 111, 109 fell in one second, and their cause was not found. At this MTU the timers remove the late
decisions, and the spare connections gain only 12 ms.

## Ordinary packet sizes
The same machines and load, on the rebuilt loop, with TCP segments limited to 1,460 bytes. Each run has 225,000
requests. With the short timers alone, the run did not finish in its time.

| Spare connections | Late decisions | Refused as `timeout` or `region_unreachable` | Acceptance p99, ms |
| --- | --- | --- | --- |
| Used in turn | 27,844, 29,252, 37,124 | 71,018, 61,869, 80,624 | 252, 254, 291 |
| Only those with room in their congestion window | 6,481 | 150,821 | 279 |
| **The same, with frames of at most two packets** | 1,055, 19,259, 710, 2 | 1,315, 0, 0, 0 | 147, 435, 160, 124 |

The first version failed here. One large frame, such as a resend, blocked a connection with a small window for a
second, later frames queued behind it, and the stall caused more resends.

The last row is of a prototype with a fixed frame size. Its first two runs each began on a new cluster, and
nearly all of their late decisions came in the first one and four seconds, when the connections were still being
opened. So the target of 0.01% is met in one run of four.
