# A participant's failover

Superseded in part by [how long a shift waits for its votes](vote-timeouts.md).

Superseded in part by [follower-copies.md](follower-copies.md): followers also get overdue messages before any silence.

## Problem
A source refused every shift whose votes took over 150 ms. A silent leader in a participant costs an election
timeout of 60 to 108 ms, two synced writes and a round trip, on top of the usual 45 ms. So one silent machine
refused up to 1,555 shifts that fitted (a figure from the initial plan). A region that is cut off must still give a
refusal within 200 ms, and at first both look like silence.

## Options
| Option | Outcome |
| --- | --- |
| A shorter election timeout | Considered. Virtual machines stall for longer, so leaders would change without a fault |
| A longer timeout for every shift | Considered. It gains 25 ms before refusals become late, and a slow election still refuses |
| **Followers tell the source that they have lost their leader** | Chosen. The source already sends to every replica after 50 ms of silence. Notices from a majority prove that the region is reachable and can elect, so its shifts may wait 450 ms. A slow election then makes an acceptance late, not a refusal |

A region that acknowledged a message in the last 90 ms is slow rather than cut off, so its shifts wait until
25 ms before the deadline.

In the simulator, a paused leader in the source, the transit region or the destination delays no decision
beyond 160 ms. With syncs of 30 ms the election takes over 200 ms, and every shift is still accepted. With two
of three replicas silent, every shift is refused within 185 ms.

## The winner sends no notice
On 18 machines up to 25 shifts that fitted were still refused in a trial. A notice came only from a replica without a leader, so the
winner of the election and then its voter stopped sending them, just when the new leader was slowest.

| Option | Outcome |
| --- | --- |
| Accept one notice | Did not help (in a review's trial, not repeated here), and one replica of three must give a refusal in time |
| Wait unless the whole region is silent | Considered. A region with one replica left, or a full disk, is never silent, so its refusals would be late |
| **The winner sends notices until its first commit, and a new leader that is still heard has the long timeout for 450 ms** | Chosen. Both prove a majority |

The first version took the first leader that a replica heard of for a new one. For 450 ms after a start, a region with a full
disk was then refused after 370 ms. Only a leader that replaces a known one counts now.

The source sends to every replica after 35 ms of silence instead of 50, so that the prepares are there when the shorter election ends.

## Details for maintainers

**Copies of stream messages.** Messages that a region has not acknowledged after 35 ms (17.5% of `deadline_ms`) also go to its followers, so that a new leader has them at once.
Between regions that are further apart than that, streams therefore cause two to three times the traffic. If a lost packet blocks a connection, a second one takes its frames too.
Neither happens while more than 4,096 messages are unacknowledged.
