# A cheap change of leader

Superseded in part by [a fixed election timeout](fixed-election-timeout.md): stalls no longer lengthen it.

## Problem
The target is that a silent machine makes no decision late in nine trials of ten. In a review's trials, a leader's machine made 3 to 1,440 late:
detection took 56 to 67 ms, the election 5 to 26 and the first commit 8 to 28. The timers were spread over four modules, and
nothing showed that they added up to less than the deadline.

## Changes
`config/failover.py` now derives the timers from the deadline, and shows the sums.

| Change | Alone |
| --- | --- |
| Election timeout of 32 ms instead of 60, heartbeats every 8 ms | The winner's silence was 26 to 44 ms in most takeovers, and 72 at most after a stall |
| The vote names the voter's last index, so that the first Append needs no probe | First commit and start of the application: 8 to 35 ms in six takeovers before (median 16), 9 to 14 in five after (median 11). The runs were not alternated |
| [TCP's acknowledgement as a receipt](client-failover.md#tcps-acknowledgement-as-a-receipt) | An idle site repeats after 51 ms instead of 81. The slowest decision of a run fell from 2.1 s to 0.32 s |
| [A new leader of a participant gets the long vote timeout](participant-failover.md#the-winner-sends-no-notice) | Simulated: no refusal, where there were some. On the machines it was not measured alone |
| [A handover on stalls](starved-leader.md#a-handover-on-stalls) | A leader that ran a third of the time was replaced after 0.3 to 0.5 s |
| The exit threads are removed | Not measured. A killed leader is now found after at most the election timeout, instead of mostly within 4 ms |

Check-quorum and fencing were multiples of the election timeout. They keep about their old length, as 24 heartbeats, because no
request waits for them.

| Option | Outcome |
| --- | --- |
| 25 ms | Considered. TCP's shortest retransmission timeout is 20 ms, and the servers' stalls often reach that |
| Recent stalls lengthen the timeout by at most half, as before | Four of six needless elections came at that limit of 48 to 58 ms, so it is now twice the timeout |
| Wait longer while the leader's kernel still acknowledges | Considered. It tells a stall from a silent machine, but a hung process would then be found late |
| Serve before the term's first entry commits | Considered. About 4 ms, for a change of a safety rule |
| A faster start of the application | Profiled. Its 5 to 10 ms have no large part, and half come after the gateways are told |

## Method
18 virtual machines of 4 cores, with a replica on each, a gateway on two of each region's three, and 14 operators and 5 aggregators that run
a round every 5 s. Three more send 25,000 requests a second from 9,000 sites. A trial cuts off a machine that has a gateway, takes its power
after 1.5 s, and restarts it after 3 s. It counts every request of its 7 s, from every region. Trials go through the regions in the order
central, south, north, east, west, coast. South sends 42% of the requests and coast 26%.

Steal is the most cores that the host withheld from a load machine, or from a server of the failed region or of central. Over 0.5, a trial is
*disturbed*. Other changes lowered the ordinary latency between these runs, and the hosts changed, so the rows show a direction and no more.

| Version | Late in each trial (f: a follower's machine) | Refused although they fitted | Steal | p99, ms |
| --- | --- | --- | --- | --- |
| 4197521, before | 97, 15, 208, 18, 90, 2,199, 29 f, 1,781 f | 25, 0, 0, 0, 11, 183, 0, 8 | 0.6-1.2 | 159 |
| 32 ms, votes, hold-down | 125 f, 28, 15 f, 0 f, 386 f, 10 f, 10 f, 20 f | 21, then none | 0.7-1.2 | 142 |
| And TCP's acknowledgement. Counted from each load machine's report | 34, 2, 63, 0, 0, 627, 0 f | 57 in all | Under 0.3 on the load machines | 121 |
| And the voter's index, on 1c66065. Two servers lost 2 of their 4 cores | 1,441, 13 f, 662, 405, 266, 2,529, 10,090 f | 34 and 4,642 in the last two | 0.8-2.2 | 192 |
| The same, ten minutes later | 7, 6, 1, 15, 0, 42 f | None | 0.4-1.2 | 130 |

## Results
These are the 24 trials of 175,000 requests, the slow machines, the rolling restart and the packet loss, with rounds, at d61cf51, which
answers on the votes. Their steal also covers south. Every target is missed. Only three trials were undisturbed, all of a follower's
machine, with 449, 36 and 109 late; a server of another region was losing 0.9 cores during each.

| Machine of | Run | Late | Refused although they fitted | Steal |
| --- | --- | --- | --- | --- |
| A leader | 1 | 72, 0, 198, 38, 4, 9 | None | 1.3, 1.2, 1.3, 1.3, 1.2, 1.1 |
| | 2 | 930, 32, 629, 85, 43, 152 | 72, 0, 21, 0, 0, 0 | 1.2, 1.3, 1.3, 1.1, 1.0, 0.7 |
| A follower | 1 | 0, 84, 21, 3, 39, 3 | None | 1.3, 1.2, 1.0, 1.3, 1.5, 1.8 |
| | 2 | 26, 449, 1,456, 36, 1,117, 109 | 0, 53, 656, 0, 298, 9 | 0.52, 0.46, 0.9, 0.46, 0.53, 0.4 |

| Other fault | Late | Steal | Target |
| --- | --- | --- | --- |
| A leader's machine runs a third of the time; two trials | 4 and 328 in the first second, then 3 each in 9 s | 1.4, 1.5 | None after 1 s |
| The same for a follower's | 0, then 289 | 1.5 | The same |
| Rolling restart of every replica and gateway, in all regions at once | 2,888 of 1.8 million | 1.1 | None |
| 1% packet loss | 952 of 690,000 (0.14%) | 1.6 | 0.01% |

Two more runs, for completeness:

| Run | Late | Refused although they fitted | Steal |
| --- | --- | --- | --- |
| d61cf51 without rounds; central's second machine lost 1.6 cores throughout | 12,201, 473, 0, 1, 0, 74, 2,465 f, 1,345 f, 1 f | 3,823, 1,565 and 1,123 in the three largest | 1.6-1.7 |
| The same with 1% loss | 152 of 430,000 (0.035%) | 15 | 1.5 |
| Before answers on the votes: two slow leaders | 316 and 7,023 in the first second, then 0 and 1 | 0, 99 | 0.5 for the run |
| The same: a slow follower | 0, then 2 | None | |
| The same: a rolling restart, without the leader last | 271 of 1.2 million | None | 0.55 |
| The same: 1% loss | 6,178 of 750,000; 5,137 of them in one burst | 487 | 0.7 |

**The bottleneck** is no longer the takeover. It took 45 to 138 ms in the 18 leaders' trials at d61cf51, with a median of 60. It is
the tail without a fault, a p99 of 130 to 150 ms against a floor of about 75 (a figure from the design review), to which any failover adds 50 to 60 ms. In the second run with rounds, the two
largest bursts came 4 s or more after a cut.

## Left
- Needless elections remain. In the 460 s of the four runs at d61cf51 there were three: one in the rolling restart and two under packet loss. One 32-core machine had
  one in a run with rounds.
- An election under packet loss made 640 decisions late. Probably that is because the new leader has no spare connections yet.
- Several times most requests of a region waited 0.3 to 0.6 s without an election, once 0.4 s after a takeover. The cause was not found.
- A slow gateway's `overloaded` pauses a site for the whole region, although its other gateway may be idle.
- A replacement of a shift that was never recorded stays open until its ID expires after 60 s, if one of its copies was uncertain. Five did.

## A wrong guess
I expected the election to cause most late decisions. With the old timers, most already came from two other causes: bursts of up to 2,000 that no fault
explained, and sites that found the silent gateway one by one throughout the outage.
