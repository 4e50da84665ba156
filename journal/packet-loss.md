# Decisions under packet loss

## Problem
With 1% of packets lost, 546 decisions were late in 6 s at 25,000 requests a second (a figure from the
design). Linux waits at least 200 ms before it retransmits a packet that no later one exposes as lost.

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
