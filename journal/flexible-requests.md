# Flexible requests

## Problem
The service answered "exactly this, or nothing". Reducing a booking meant cancelling it first, which
lost everything to a rival in 7 of 20 trials (a figure from the initial plan).

## Who chooses
| Option | Result |
| --- | --- |
| The leader plans before it proposes (considered) | All requests of a batch pick the same earliest room, and apply would have to search again without hints |
| **The hints enter the log, and apply searches** | Exact on the first line. A hold subtracts itself from the hints, so requests between two hints spread out. Hints are logged only while flexible requests arrive |

The source holds all that its own line offers, not what the hints promise, and a transit region trims
it. An outdated hint therefore never lowers a grant. A test compares the search with an exhaustive one.

## The earliest start collides
**Wrong guess:** subtracting its own holds would keep a source's hints good enough. The earliest room
is by definition nearly full, and the line's owner fills it during the 100 ms between two hints. Half
of the flexible starts with a transit region were refused, with hours of free capacity behind them.

`cerise bench shifts --flexible --mix refused --sites 1000`, on a busy shared machine:

| | Energy against a serial arbiter, 5,000/s | Flexible starts refused in transit | Energy, 25,000/s | Refused in transit |
| --- | --- | --- | --- | --- |
| Always the earliest start | 0.81, 0.80, 0.80 | 3,068 | 0.94 | 13,688 |
| **Random backoff after collisions** | 1.01 | 634 | 1.03 | 3,617 |

The arbiter is greedy, not optimal, so the ratio can exceed 1. The cost is that a start may be later
than the earliest while a line collides. The first four collisions cause no delay, a refusal that the
hints predicted is no collision, and a quiet second resets it. Power and destination never change.

The first version also delayed requests whose first start was free, which the fault checker caught (2 of
60,000 shifts). Now only a request that a full interval has displaced is delayed. Energy stayed at 1.007
and 1.015 of the arbiter's (one run each, 1,000 sites, loaded machine).

| Also considered | Why not |
| --- | --- |
| Prepare again after a refusal | A second round trip doubles p99 |
| The transit region moves the start | Two transit regions would choose differently, and 62% of those refusals had two |
| More frequent hints | They cannot be fresher than a round trip |
| Extrapolate the rate at which a line fills | One large booking in a quiet alliance would delay the next request |

**The backoff never fell.** An acceptance cleared the shift's flags before it tested them, so one collision
in 200 added up until starts were hours late. Entries of version 4 lower it. The ratios above had that
fault. Afterwards, with `--flexible --mix refused --traffic young --sites 200 --gateways 1 --rate 3000
--duration 8` on 32 cores with a load average of 70 to 80:

| | Energy ratio, at most 59 late answers | In a run with timeouts |
| --- | --- | --- |
| 0.2.0, with its own generator | 0.996 | 0.982 |
| Now | 0.999, 0.996, 0.995 | 0.982 |

At 5,000 a second with the default traffic and a load average of 80 to 110, a quarter to half of the
answers were late, and the ratio was 0.98 and 0.93. It has not been measured at 25,000 a second.

## Hints with shares and quotas
Hints had only the free capacity. With an operator's share of a transit line used up, a request with
a later start or a second destination was refused with `quota`, or got 1 MW where 20 MW fitted later.

| Option | Result |
| --- | --- |
| A full row for each operator (considered) | 60 KiB for each direction, ten times a second |
| Only changed rows (considered) | Lost frames, new leaders and the source's own subtractions each need a resynchronization |
| Rounded allowances (considered) | A request for exactly what is left gets the wrong choice |
| **Run-length encoding, where an allowance above the free capacity needs no run** | Stateless, and exact up to 1,536 runs. Beyond that, only allowances below a ceiling are exact |

| One direction, 14 operators, random usage | Bytes (4,096 before) | To encode, µs (10 before) | To load, µs |
| --- | --- | --- | --- |
| Idle | 90 | 70 | 5 |
| Three hours booked | 312 | 70 | 5 |
| 48 hours booked lightly, and fully | 3,468 and 5,370 | 92 and 95 | 6 and 9 |
| 48 hours, every operator near a quota | 7,317 | 230 | 11 |

A site's share was first hinted as if the site held nothing, which was a [bug](bugs/shifts/hints-omit-site-share.md).

## A flood of searches
The first search was a sliding-window minimum, repeated for each route and again to explain a refusal.
One site that sent requests that did not fit caused elections, and starved the other operators.

The minimum over a route's lines and that over a window commute. So each line's window minima are now
computed once for a request, by vectorized doubling, and a route is an elementwise minimum.

| Step, for four destinations, 47 hours and full lines | µs for a request |
| --- | --- |
| 0.2.0 | 185 |
| Each line once | 30 |
| Vectorizing the ledger's cells too | Dropped: 48-byte cells need gathers, and took 4 ns each |
| Probing one interval in each window's length | 28, but a day-long shift fell from 32 to 1.4 |
| **A separate short loop that skips full intervals** | 7 |

`benchmarks/flexible_search.py`, CPU time in µs, alternating, on the same loaded machine:

| Request | 0.2.0 | Now |
| --- | --- | --- |
| Plain | 0.19, 0.21, 0.26 | 0.21, 0.21, 0.23 |
| The first start fits | 0.51, 0.52, 0.67 | 0.57, 0.62, 0.57 |
| The 13th start fits | 0.67, 0.73, 0.88 | **1.4, 1.5, 1.4** |
| The last start in 47 hours fits | 6.5, 5.9, 6.3 | 4.5, 4.1, 4.7 |
| Nothing fits, two destinations | 116, 114, 112 | 3.8, 2.6, 4.2 |
| Nothing fits, four destinations | 200, 193, 205 | 7.2, 6.4, 7.6 |
| The same, for a quota | 111, 112, 108 | 12, 10, 12 |

A displaced request costs twice as much, because every route is searched over all starts. Searching the
first start, and then the first 32, keeps that independent of the window. The decisions did not change:
28,800 random requests of version 3, with quotas, closures, replacements and backoff, gave the same answers.

A frame of 16,384 such requests would still block the loop for 0.1 s. So the leader estimates each
request's work, and a token bucket admits 3 ms of it to an entry and 30% of the time, in equal parts for
the operators that wait. In the simulator, a batch's entry has 9 ms of estimated work without it.
Deferring all of a flooding operator's requests (considered) would also hold up its cancellations.

On real processes, one site sent 16 concurrent batches of 500, and another operator 500 requests in 10 s.
The load average was 56 to 87, so the latencies are upper bounds. The bucket was not timed alone.

| | Elections | Accepted of 500 | Their p50, ms | p50 without the flood |
| --- | --- | --- | --- | --- |
| 0.2.0 | 7 | 79 | Over 1,000 | 24 |
| Now | 2, 0, 0 | 498, 499, 495 | 141, 90, 67 | 56, 24, 28 |

The cause of the two elections and of the remaining delay was not traced.

## Replacement
A shift and its replacement name each other while both hold capacity. The ledger counts five measures
of a shift, and for a pair the larger of each, so one rule covers every order of cancellation,
curtailment and release. After a forced recovery, restored shifts are not paired again: they count
twice until the acknowledgement, which is safe.

Above a lowered limit, the manual said that a shift lends nothing, but the code lends once enough other
shifts are selected for revocation. The code stayed: a spared shift adds no load by replacing itself,
and a refusal would keep it from reducing its power just when the line needs that.

The old shift ends as an ordinary revocation with the reason `replaced`. A new status would crash
clients of 0.1.0, and revocations already survive a site's crash and a forced recovery.

If the two take different routes, the source can lose both while the old route has not heard of the
ending. Keeping every restored replacement open until the rebuild ends (considered) grows with the
store. The source instead tells every peer when the old shift ended, and whoever has it reports again.

The simulator catches a planted bug for each of eight traps. At first it needed many seeds to catch
a release before the acknowledgement, because its sites heard every answer at once. They now hear of
half of their replacements 40 ms late.

## Shares
An operator's share uses the table that quotas use. A site's needs one row for each site and
direction, 4 KiB each, so rows exist only while `site_percent` is set and the site books that far
ahead. Clients of 0.1.0 refuse an unknown setting but ignore an unknown key of the topology, so every
later setting is stored under one such key.

## Details for maintainers

**Hints, retries and searches.**

- On a very busy line, hints have only the quotas and site shares with the least left, in at most 512 ranges of intervals for all sites.
- A `quota` or `capacity` vote names the starts around the chosen one that it excludes too. The source avoids them for 60 s if the site asks again with the same duration and minimum power.
  The answer is `contended` while other choices remain, then `capacity` if each is full, or else `quota`. Those two rely on a vote over 250 ms old only if the line's hint confirms it. These answers and an acceptance end the retries.
- If other sources keep taking the earliest free start, the source picks later ones at random.
- Long searches get about 30% of a leader's time, shared equally by the operators. Those that wait too long are rejected as `overloaded`.
