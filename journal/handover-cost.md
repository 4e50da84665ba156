# What a handover costs

## Problem
On 18 machines at the rated load, two handovers made 2,600 and 3,900 decisions late, and two failovers 71 and 92. A third failover elected a starved survivor, and made 5,400 late.
(These are an independent tester's figures. Its logs were not available here, so the causes below are those of reproductions.)

## Where the time goes
A gateway answers `unknown` when a request has waited 185 ms. Thousands of them therefore mean that a busy region decided nothing for 0.3 s or more.

The limit of a handover is a vote and a commit: two round trips and two writes, about 8 ms between these machines. `python -m benchmarks.handover --trace` shows each stage. Ranges of single trials, in ms:

| Leader change | Old leader silent | Election | First commit | Application's start | Late |
| --- | --- | --- | --- | --- | --- |
| One machine, 25,000 a second: a failover | 31 to 34 | 3 to 4 | 2 to 4 | Not recorded | None |
| The same: a move's handover | Up to 10 | 3 to 4 | 2 to 4 | Not recorded | None |
| 4 cores, 4,000 a second: a leader that waits for a core, with an early form of the first rule | **131** | 7 | 10 | 11 | 106 |
| The same: a stalling leader hands over while the third member is down | 0 | **155**, in two terms | 14 | 30 | 502, with 415 `unknown` |
| 18 machines: a starved survivor wins, and hands over 0.2 s later | 36; 0 | **148**; 42 | 9; 7 | 47; 12 | 5,826, with 3,850 `unknown` |

So the transfer itself was cheap, and the first guess, that gateways lose requests in it, was wrong. The time went to **waiting for the starved machine**: before it gave up the leadership, and then for its vote.
A profile of the application's start found no part much over a quarter of it, as [before](takeover-cost.md).

## Rules
None changes a message, so they apply at once beside release 0.5.0. To the others, each is a delayed message or timer, or a different choice among valid successors.

| Cause | Rule | Gain by itself |
| --- | --- | --- |
| After a wait for a core, the leader asked its followers to [tolerate three times as much](overload-elections.md), up to 256 ms | They tolerate about 80 ms, if one of them does not stall and the wait was not the leader's own load | A: 7.4 to 1.4; 228 to 151 |
| A stall counted 32 ms at most, "since an election handles the rest", which that extension prevented | A tolerated stall counts in full | A: 7.4 to 4.6; 228 to 175 |
| A leader above half a core ignored every wait, and the busiest is above that at the rated load | It counts waits over 16 ms, unless its other threads use most of its time | None at A's long waits. In the test, with waits of 28 ms, it hands over instead of never |
| A resigning leader kept its extension | It asks for none | None in A |
| After naming its successor, the leader could append a fence or a returning member's `Rejoin`, and then refused its vote to the shorter log | It appends nothing from then on | B: 8.3 to 6.8; 222 to 179 |
| A vote that came after the candidate's timeout was discarded | A pre-vote keeps that election open, and a voter answers it only after its vote | B: 1.22 terms to 1.05; no shorter |
| A successor that stalled blocked the group for up to 0.2 s | After an election timeout the leader names another | C: 1.4 to 0; 240 to 104 |
| Of two equal logs the lower slot won, however starved | A member campaigns later by its stall share of the timeout, at most 16 ms | D: the starved one wins 8 times instead of 31, and after a crash 0 instead of 38. But the waits got worse, 6.2 to 10.1. It stays because a starved leader would hand over next, and can saturate, which this simulator cannot show |
| A leader with 100 unapplied entries resigned, to any follower. A stalled follower's acknowledgement commits that many at once | Only successors have that limit | Only tested. It was suspected when a quiet machine handed over to one that had lost 2 cores. None of the old code's 19 later resignations, whose reasons were logged, had it |
| Both followers had handed over within 30 s, so a leader that lost 2.3 cores stayed for 8 s | The exclusion ends if the stalls continue 1.5 s after the handover, since they then do not follow the leadership | Only tested |
| At the start of an overload on one machine, leaders handed over to equally starved followers | A follower that waits for a core a fifth of the time is no successor | Only tested. Two overloads on two cores then had no election |

The gains are from one simulated group, in 100 seeds of up to 1.5 s. A machine stalls for 40% of the time, in exponential times. The first figures are the mean ms of traffic that waited over 100 ms for a commit, and the second the longest wait.
A failover has 0 and 52. A: the leader waits for a core, 40 ms on average. B: it stalls during a handover, with the third member down. C: a follower stalls during a handover. D: the leader goes silent while a follower stalls.
With all rules, A has 1.3 and 151. `python -m benchmarks.leader_change --fault` has such faults for whole regions.

| Other option | Outcome |
| --- | --- |
| After a stall, answer a refused pre-vote again once the old heartbeats have expired | Built: 29 starved winners instead of 31. Removed; see `experiments/repeated_pre_vote.patch` |
| Name the successor without waiting for the last commit | Considered. It saves one commit, and loses the proof that the successor runs |
| No handover until the third member has caught up | Considered. That can take minutes, and a starved leader saturates where a starved follower does not |
| No extension at all for waits | Considered. [Overloaded leaders](overload-elections.md) were deposed without it |
| The stall share in the vote request | Considered. It would avoid the 16 ms where both survivors stall, but needs a new cluster version |

**Safety.** The final rules passed 300 to 400 seeds each of `raft`, `fencing`, `fencing-five`, `liveness`, `promotion`, moves and growths, with 184 elections won by a late vote. An earlier version passed 660 or 600 of each.
No simulation mixed old and new members.

## One machine
Late decisions in each of three alternating runs, none with a violation. * is disturbed. The 32-core runs lacked the third rule and the last three.

| Cores; requests a second | Trial | Before | After |
| --- | --- | --- | --- |
| 4; 3,000 | Three failovers | 0, 0, 0 | 0, 0, 0 |
| | Six leaders that wait for a core | 3, 51, 0; slowest 293 ms | 0, 0, 0; slowest 192 ms |
| | The same, over 120 ms | 703, 750, 223 | 186, 105, 236 |
| | Three failovers with a stalling survivor | 52, 29, 79 | 36, 32, 96 |
| 32; 25,000 | Two failovers | 0\*, 0\*, 0 | 0, 0, 0 |
| | A former leader returns | 0\*, 6\*, 0 | 0, 0, 0 |
| | The same while its successor stalls | 507\*, 0\*, 224 | 0, 0, 8, and 44 to 114 refused |
| | A failover with a stalling survivor | 38\*, 15\*, 28 | 11, 7, 49 |
| | A move | 0\*, 147\*, 0 | 0, 0, 0 |
| | A growth | 0\*, 0\*, 0 | 0, 0, 0 |
| | Flushes 15 ms slower, from second 3 to 13 | 1,225, 79, 0 | 119, 0, 0 |
| | A real-time thread takes 40% of the busiest leader's core for 3 s | 15,328\*, 11,636\*, 10,140 | 9,425, 8,539, 10,042 |

The last row led to the rule for busy leaders, and **was not run again**. Its thread also blocked the kernel's workers on that core, so the trial now uses niceness instead, and how much of those figures was the leader's is not known.
With slow flushes, every late decision came before the eighth second, as did 338 and 100 refusals. That was not traced. On 4 cores, one replica's trace showed no write waiting for a log segment.

## The question for separate machines
One machine's starved leader has 31 idle cores beside it, its gateway does not stall with it, and its members are 0.1 ms apart instead of 2.
So: on the manual's 18 machines, with 4 for the load, does a leader whose whole machine stalls now cost no more than one whose machine goes silent?

**The runs could not answer it.** Up to half of the machines lost 1 to 2.6 of their 4 cores, and which ones changed every minute. Replacing three did not help. Each run had 149 s at the rated load on a new store, with the faults from second 45 on.
No shard had a violation, and none of 8,000 summed totals differed. "After" lacks only the end of the exclusion. A cell has south's and central's late decisions in the 7 or 12 s of their trials.

| In order | Before | After | Before | After |
| --- | --- | --- | --- | --- |
| The first 44 s, without a fault | 442 | 1,602 | 36,620 | 28,727 |
| The leader and its gateway are stopped for 1.5 s | 336; 4 | 1,189; 418 | 7,209; 1,336 | 16,748; 591 |
| Other threads take 40% of their machine for 4 s | 3,676; 1,560 | 554; 0 | 2,145; 1,526 | 5,066; 258 |
| Of those, `unknown` | 1,234; 750 | 0; 0 | 0; 1,106 | 462; 30 |
| They are stopped again and again | 3; 2,838 | 1,607; 0 | 13; 1,457 | 245; 19,219 |
| A failover with a starved survivor | 9,607; 7,014 | 3,576; 71 | 1,007; 171 | 3,237; 8,318 |
| A former leader returns | 25; 0 | 17,732; 0 | 33; 0 | 4,730; 16,062 |
| The same while its successor is starved | 11,679; 10,425 | 5,962; 805 | 1,699; 782 | 7,019; 42,038 |
| The whole run | 47,609 | 33,516 | 53,998 | 152,258 |

An earlier run of the new code, before the machines were replaced and without the rule on unapplied entries, had 314,182.

The starved leader cost less than the stopped one in all four new trials, and in one of the four old ones, though the hosts inflated the stopped ones too. But **the new code's last run was by far the worst**. The servers of south and central lost about twice as much in it as in the run before, which may or may not explain it.
Four of the largest new figures were traced. In three (17,732, 16,748 and 42,038), only two members ran, and one or both had lost over 2 cores. The fourth, 19,219, was probably the exclusion above.

## What stands in the way
- **With one member down, every commit waits for both others.** If one of them has lost 2 cores, a commit takes 36 to 46 ms and the election 30 to 160, whoever leads. Five replicas should avoid it, and were not tried.
- A starved leader is recognized only by its stalls, so it costs some of them first. A stop is found after 32 ms.
- Other regions take a stall of about 0.1 s for a partition, and refuse shifts that fit.
- **A move still leaves its slot silent for 0.2 s.** Nothing was built. Two designs were considered:

| Design | Why not |
| --- | --- |
| The leader counts the successor for the retired slot | A reinstated predecessor would lack committed entries, so it would need a `Rejoin`. Reinstatement exists for a leader that fails just then, when no `Rejoin` can commit |
| The predecessor keeps acknowledging, and the leader counts the lower of the two | It needs a new message, and gives the slot no vote. The successor still closes its connections to change its certificate, so the silence only gets shorter |
