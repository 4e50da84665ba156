# A cheap change of leader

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

## A wrong guess
I expected the election to cause most late decisions. With the old timers, most already came from two other causes: bursts of up to 2,000 that no fault
explained, and sites that found the silent gateway one by one throughout the outage.
