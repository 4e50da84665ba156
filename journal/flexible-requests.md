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
it. An outdated hint therefore never lowers a grant. The search is a sliding-window minimum that
skips a window whose last interval is too full. A test compares it with an exhaustive search.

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

## Replacement
A shift and its replacement name each other while both hold capacity. The ledger counts five measures
of a shift, and for a pair the larger of each, so one rule covers every order of cancellation,
curtailment and release. After a forced recovery, restored shifts are not paired again: they count
twice until the acknowledgement, which is safe.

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
