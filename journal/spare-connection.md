# A spare connection for the first lost packet

## Problem
[Redundant connections](packet-loss.md) open only after two losses. Before Linux 6.15, TCP repeats a lost packet after 200 ms at the earliest unless later packets reveal the gap, and nothing behind it is delivered.
The vote timeout is shorter, so the first loss on a quiet stream refused shifts that fitted.

## Options
| Option | Outcome |
| --- | --- |
| Send every frame twice (considered only) | Doubles the traffic and the frames, on paths that rarely lose a packet |
| Resend after 1.5 round trips without an acknowledgement (the initial plan; considered only) | A lost heartbeat has no acknowledgement to miss, and 150 ms of silence makes the region unreachable. A slow commit would also trigger it |
| Let the peer's followers forward their copies (considered only) | A new message between members, for a rare case |
| **Watch the echo** | Chosen |

Each frame already echoes the time of the latest frame that its sender has received. When a peer that is still heard echoes a time that is older than the round trip plus 35 ms, the frames to it are stuck, whatever they carry.
The leader then repeats the unacknowledged messages, and sends every frame on a second connection too for 250 ms. That connection is opened in advance, and only between leaders.

A leader whose input is queued also echoes old times. So nothing is duplicated while more than 4,096 messages are unacknowledged.

## Result
Two regions on one busy machine, with 500 requests a second and no added delay. A firewall rule dropped the packets of one leader's connections to the other for 220 ms, four times in each run.

| Dropped | Refused | Late | Slowest acceptance |
| --- | --- | --- | --- |
| Nothing | 0 | 0 | 75 ms |
| The first connection | 0 | 0 | 83 ms |
| All connections, as a control | 246 | 187 | 166 ms |

Only the first drop of a run met the spare connection alone. It carried 24 kB, and the redundant connections were open afterwards.

## Limits
With 80 ms between regions, the detection alone takes 115 ms or more, so such a shift is still late.
