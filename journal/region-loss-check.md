# An independent check of region losses

## Problem
The recovery of a region was tested by its authors, with a checker that they had adapted to it. `benchmarks/region_loss` is a second check, written from the
manual alone. It shares no logic with `cerise.bench.checker`.

## Promises

| Promise | Checks |
| --- | --- |
| An accepted shift stays booked with its grant, and is settled from a time between its request and its answer | `accepted_became_*`, `acceptance_not_settled`, `grant_*`, `acceptance_time` |
| A refusal is never settled, and a rejection does nothing | `refusal_settled`, `refused_became_*`, `rejection_had_effect` |
| Answered cancellations and acknowledgements are final, and keep their times | `cancell*_became_*`, `cancellation_time`, `acknowledgement_lost`, `revocation_lost` |
| A replacement ends its base at its acceptance, and nothing else does | `base_*`, `replacement_time`, `replaced_*` |
| The loads that sites run never exceed a limit in force | `overload`, `applied_limit_exceeded` |
| `applied` limits, closures and quotas survive, and take effect | `limit_lost`, `closure_*`, `quota_*` |
| After one loss, lines reopen by themselves, and no shift is revoked for it | `unconfirmed`, `line_unconfirmed`, `region_recovered` |
| An export is complete, and what it shows never changes. Summaries and lines add up | `export*`, `energy`, `summary`, `line_total` |
| A cursor skips no event, and events agree with the export | `event_*` |
| The command can be interrupted and repeated, signs once, and lists only accepted shifts. Every region then accepts again | `campaign`, `unfounded_listing`, `left_open` |

After one loss, a refusal may be forgotten but not settled, and an unacknowledged revocation may be lost. A replaced group's answers may be stale, but its acceptances must be settled.
After overlapping losses the shifts of the lost sources are exempt. Their load is checked again once the sites have looked them up.

## Method
The authority and each region have their own directory and network namespace, and are set up with `member request`, `approve` and `install`. A router process
delays packets by 5 to 40 ms each way, and drops them for a partition. The benchmarks' proxy (considered only) does not carry the manifest port, so
a region behind it would learn of its replacement. This kernel has no `netem`.

A region has three replicas, one gateway, one site on the Python client and two on HTTP. The HTTP sites also use replaced gateways. Owners change every direction about once a second.
Three cores carried 40 to 120 new shifts a second, with an election timeout of 150 ms. So the check says nothing about deadlines, or about stores beyond 44,000 shifts.

| Campaigns | Shifts | Exchanges | Line changes | Exports | Faults | Recovered losses |
| --- | --- | --- | --- | --- | --- | --- |
| 10, without the burst below | 122,807 | 366,708 | 4,284 | 896 | 67 | 52 |
| 4, with it | 61,569 | 194,263 | 2,954 | 411 | 40 | 29 |

They ran every scenario of `--help`, with two, three and four regions. Four began on release 0.4.0 and were upgraded under load.
`--plant` puts 13 wrong answers into a record, one at a time, and the checks found each.

## Finds
No single loss overloaded a line, or lost an acceptance, an answered release or an applied change. Every recovery completed.

| Find | Cause | Result |
| --- | --- | --- |
| A replaced group answered `refused` to a repeat of an ID that the new group had accepted, and `not_found` to acknowledgements | It cannot tell its replacement from a partition, in which it must refuse. Peers do not talk to its revoked keys, and it went on for the 5 s that it ran after the partition | The manual said only "stale lookups", and now says this |
| `overlap_mwh` of one released shift changed from 0 to 0.0003 | It was replaced under version 5, and the backup was from before that. The rebuild measured the true overlap | Fixed at the same time, from another test: see [the overlap](replacement-overlap.md). A campaign after that fix had no such change |
| 5 timeouts were `not_found` after three or more consecutive losses | A recovered participant did not get refusals again, so the source's next loss forgot them | None was settled. [Fixed](protected-outcomes.md#consecutive-losses), and no longer exempt. Eight consecutive losses with 15,194 shifts and 654 `timeout` answers then lost none |
| Cancellations that overtook their requests under version 5 were forgotten in a loss after activation | Activation does not protect earlier tombstones | As documented |

### The replaced group's refusal
Fixed in cluster version 7: see [final answers across a recovery](final-answers.md).

The old group has the same inputs as a region that is only cut off, and receives a new ID. That region must refuse in time, so the old group does too. Answering `unknown` whenever no peer
responds (only considered) would narrow the case, at the cost of every refusal of an isolated region, and with two regions of every refusal in a partition.

It overloads no line. A refusal starts no load, and the new group keeps the shift booked. The old group accepts only with every vote, and a peer votes only before it drops the old epoch, so its report has
that hold. No release of the old group is protected after that either. The cost is a shift that is settled although its site heard `refused`.

## Wrong guesses
- An empty region behind a partition, whose gateway still has its lease, was expected to answer `not_found`. It contradicted no answer.
- One overload, 59.7 MW on 31.0, followed a rollback beside a loss. The campaign's owner had confirmed without asking the sites, which the manual warns of. The campaign now asks them.
- The first campaigns rarely hit the case that matters most, an acceptance that only its site has: about 4 in 52 losses. A burst of requests before each partition raised that to 23 in 29.
