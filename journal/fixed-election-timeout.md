# A fixed election timeout

## Problem
The failure detector doubled the longest recent stall into the election timeout. Two false positives within 10 s lifted its cap, so on a noisy
machine the next real failure was detected after the 200 ms deadline. The initial plan measured this on release 0.4.0, with a leader stopped every 1.2 s
for 20 to 400 ms: 9,954 late decisions, the slowest after 904 ms. With a fixed 32 ms the slowest took 140 ms, and with a fixed 64 ms, 144 ms.

The simulator shows the same: of ten stalls of 300 ms, the old detector did not replace every leader within 60 ms
(`test_repeated_stalls_of_leaders_do_not_delay_the_next_failover`).

## Options
| Option | Result |
| --- | --- |
| No backoff at all (the plan's prototype; only considered) | A vote whose write outlasts the timeout would never finish an election |
| Back off by the terms since a leader was last *heard* (0.4.0, beside the detector) | A leader that is heard but cannot commit resets it, so elections repeat at the base rate |
| Back off by terms without a commit, and let that decay over 1 to 10 s | Built first. Gains nothing (below), and delays the next failover |
| **Back off by terms without a commit, and reset at the next commit** | Chosen. One counter replaces the stall average, its half-life, the false positives and the cap |

## A wrong guess
I expected that starved members would elect without end once stalls no longer raise the timeout, and added the decay for that. With all three
members running 4 ms between stalls of 20 to 200 ms, five seeds of 60 s each kept their first leader, with any decay time and with none. A member that
notices its own stall already postpones its election by one timeout, and that does all the work.
