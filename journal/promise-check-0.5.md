# An independent check of the promises about load shifts

## Problem
Release 0.5.0 adds interfaces, sinks, standbys, moves and recoveries without loss. A model that had written none of that code listed the manual's promises, and read the two
existing checkers against them. `cerise bench faults` touches only shifts that are under 3 s old and hours ahead, and compares settlement with the servers' own listing.
`benchmarks/region_loss` has no interfaces, sinks or standbys. Neither had met an aged store, five real replicas, or faults in a half-upgraded alliance.

## Method
`python -m benchmarks.fault_campaign` runs the load and faults of `cerise bench faults`, with the shipped timers, and adds:

- **Second checks** of that record (`load_checks.py`), which share no logic with its checker, and compare settlement with what the sites were told.
- **Probes** (`probe.py`): one site and one owner who take turns on a line, interface or sink. With one call at a time the manual determines each answer, so a model can check it exactly.
  They repeat, cancel and replace shifts of any age, and some book the current interval.
- **Two releases** (`--previous`): the cluster begins on 0.4.0. Then half of the nodes run each release, and three go forward and three back after every 24 faults.
  The activation runs under five faults, and the second half of the run has every kind. Such a cluster has no standby, interface or fleet, and only the probes use sinks.

`--plant` puts up to 31 violations into a record, one at a time, and each was found. It covers the second checks and the probes. `tests/bench` does the same for the first checker.

## Promises
*Bench* is `cerise bench faults`, *loss* is `benchmarks/region_loss`, and the other names are this campaign's checks.

| Promise | Existing checks | Added |
| --- | --- | --- |
| An acceptance is on a majority of disks in each region of its route | Bench: `not_on_majority`, `disks_differ` | |
| It survives faults, recoveries, promotions, moves, growth and upgrades, with its grant and time | Bench: `acceptance_lost`, `export_changed`. Loss | `acceptance_lost`, `grant_changed`, `wrong_acceptance_time`, `wrong_export` |
| No line, interface or sink exceeds a limit in force | Bench: `limit_exceeded`, `released_early`. Loss: `overload` | `*_overloaded`, `limit_exceeded`, `applied_before_stop` |
| An ID has one decision, and a repetition returns its state | Bench: `one_decision`, `stale_answer`, for young shifts | `two_decisions`, `unanswered_acceptance`. For sealed shifts, `refusal_changed`, `ending_lost` |
| An ID with other fields is invalid, and no other site reads or cancels a shift | | `conflict_not_rejected`, `foreign_shift_found` |
| `rejected` did nothing, and a grant keeps to its terms | Bench: `rejection_had_effect`, `shift_fields` | `wrong_grant` |
| Cancellations and acknowledgements are final, and only the site cancels | Bench: `cancellation_lost`. Loss | `cancellation_lost`, `revocation_lost`, `ended_without_cause` |
| A replacement ends its base exactly at its acceptance | Bench: `replaced_*` | `replaced_ended_shift`, `wrong_time` |
| A shift is refused for capacity only if it does not fit | Bench, only where nothing could be full | `unfounded_refusal`, to the kW |
| A listing has every shift that holds capacity, and a line's totals add up | Bench, after the run | `wrong_listing`, `wrong_reserved_power`, throughout |
| An `applied` limit, closure or quota takes effect and survives | Bench: `limit_change_lost`, `closure_ignored`, `quota_exceeded`. Loss | `applied_change_lost`, `limit_lost` |
| A limit below the load is refused, and a repeated `change_id` changes nothing | | `wrong_change_status`, `repeated_change_differs` |
| A curtailment revokes the newest shifts and keeps each that fits. A cap revokes none | Bench, without the order | `wrong_revocations`, `cap_applied_early`, `change_left_pending` |
| An attestation frees only its direction and its operator's revoked shifts | Bench: `*attestation*` | `*_overloaded` |
| A sink's price does not rise, or fall while it is booked | | `wrong_change_status`, `price_lost` |
| Totals match the shifts, and both parties of a sink get the same amount | Bench: `settlement_total`, `sink_settlement` | `wrong_total`. With running shifts and a price for each interval, `wrong_sink_settlement` |
| Energy runs from acceptance to ending, and adjacent periods add up | Loss: `energy`, `summary` | `wrong_energy`, `wrong_summary` |
| A cursor skips no event, and events repeat only after a recovery | Bench: `event_feed`. Loss | For a sink's owner, `wrong_sink_events` |
| Everything recovers within 120 s, corrupt pages are repaired, and membership commands finish | Bench: `no_recovery`, `hold_left` | The same with two releases |
| A recovery can be interrupted and repeated, and its lines reopen | Loss: `campaign`, `unconfirmed` | |
| A node can go back before the activation, and nothing is lost | | Every check, with `--previous` |

## Finds
No run lost an acceptance, overloaded a limit or settled a wrong total.

| Find | Cause | Result |
| --- | --- | --- |
| Seed 31005: an upgraded replica did not repair a corrupt page from two replicas of 0.4.0 | The request's `Selection` had gained a field, and 0.4.0 refuses the longer array. A comparison of both releases' message types found no second case | Fixed in 0e8817cc |
| Loss, `interrupted`: a repeated `region recover` signed three epochs in 6 s | It read the statuses before the new group's election and the disks after it, and so saw neither a leader nor a founder | Fixed in 2b6d4ace: it asks for a leader again. By reading, a repetition between two leaders still starts another epoch |
| Seed 31002: `export_changed` | The checker. A shift with a minimum power was cancelled before its vote arrived, and the recovery restored the participant's lower power. No export shows such a shift | The check now allows any power within its terms, and newly requires that it stays undecided |
| Seed 31003: 4,753 cancellations that had found no shift were gone after a loss | They were from before the activation, which protects no earlier outcome | As documented. The first checker then ignores all such rows, and the second excuses only the lost ones |
| Seed 31006: a recovery gave up after 30 s and changed nothing, as a replica did not answer | Probably starvation: the load average was 127, and nodes took 10 s to start. Not proved | The repeated command succeeded |
| A smaller replacement is refused where a cap is exceeded | Intended, so that no site escapes a curtailment | The manual lacked it |
| After a recovery, a refused line change is decided again | Only its region stores the refusal | The manual lacked it |
| The repetition of an `applied` limit reads `pending` while the load exceeds both it and a later cap | The result is computed from the present load | Open. It changes nothing. The probes now accept `pending` for any repetition. The first ones waited for ever, so those of seeds 31003 and 31004 did not finish |

## Tightened checks

| Check | Excused before | Now |
| --- | --- | --- |
| The simulator's `_may_get_no_vote` | A lost `timeout` wherever a no vote was possible | Only if a no vote for that shift was sent |
| `revoked_under_cap` | Any earlier limit that is no cap | Not a refused one, or one that was in force before the request. Its value is still ignored, but the probes check that |
| `export_changed` | Any undecided row that its destination counts | Only where an interval could have been full |
| `check_replacements` | A run that ends with unresolved requests and no listing | Unchanged. Such a record lacks the evidence, and every fault run has a listing |

## Runs
The final pass ran on 239a9ff1, on 15 saturated cores. Each run had 300 s of load, and 400 to 750 sealed files, before its first fault. None had a violation.

| Seed | Options | Faults | Requests | Probe calls | Exact curtailments; refusals |
| --- | --- | --- | --- | --- | --- |
| 48101 | `--regions four --rate 200 --duration 1740` | 232 | 454,089 | 135,515 | 622; 3,396 |
| 48102 | `--previous` 415c508 `--rate 200 --duration 1740` | 309, of which 197 before the activation had finished | 497,101 | 73,711 | 370; 716 |
| 48103 | `--rate 400 --duration 1440`, and `--kind` for mostly long ones | 112 | 903,224 | 142,975 | 613; 3,448 |

| Kinds | 48101 | 48102 | 48103 |
| --- | --- | --- | --- |
| `destroy-region`, `forced-recovery`, and promotions without a standby | 6 | 6 | 14 |
| `promote-standby`; `promote-and-kill` | 2; 3 | | 6; 12 |
| Moves, also `grow-*` once every region has five replicas | 9 | 3 | 23 |
| Growths to five replicas | 3 | 2 | 3 |
| Kills and restarts, also of regions and of everything | 45 | 67 | 13 |
| Pauses, also beside a faulty disk, and long outages | 33 | 47 | 13 |
| Partitions | 44 | 66 | 7 |
| Slow, full, corrupt, old, wiped and cold disks | 55 | 75 | 14 |
| Clock steps | 16 | 22 | |
| Mass curtailments and retry storms | 16 | 21 | 7 |

They excused only documented losses: 148 refusals and two refused changes that a recovery forgot, and 10,199 cancellations without a shift from before the activation.
In 48102, an upgraded replica twice repaired a page from two of 0.4.0.

On the same commit, `benchmarks.region_loss` (seed 48104, three regions) had no violation in 36 faults, 15 losses and 63,130 exchanges, with `interrupted` four times.
The simulators passed these seeds, from 48200000 and from 48300000:

| Scenario | Seeds |
| --- | --- |
| `raft`; `fencing`; `fencing-five`; `promotion`; `liveness` | 300; 100; 100; 100; 60 |
| `reservations`, `flexible`, `early-answers`, `lost-votes`, `reservations-liveness` | 40 and 40 each |
| `region-loss`, `region-loss-counters` | 150 and 100 each |
| `region-loss-schedules` | 60 and 50 |

Earlier runs, whose finds are above. The first two had no probes, and only they had 300 s of load before their faults.

| Seed | Code | Alliance | Faults | Requests |
| --- | --- | --- | --- | --- |
| 31001; 31002 | f1ffda01 | Three; four regions | 72; 72 | 491,167; 534,383 |
| 31003; 31005 | Between f1ffda01 and 0e8817cc | Two releases | 95; 117 | 265,315; not noted |
| 31004 | The same | Three regions | 152 | 252,452 |
| 31006; 31007 | 0e8817cc | Four regions; two releases | 64; 45 | Not noted |

## Not checked
- Answer times, including the 200 ms: the cores were saturated. [Faults](../docs/performance/faults.md#what-clients-see) has them from `cerise bench shifts`.
- A real power loss, since a killed process keeps its page cache. Stores beyond 35 minutes, and so retention and deletion. More than 400 requests a second, or 120 sites.
- Operator and site shares, a sink's `--for`, `line acknowledge`, limit files, and an interface that is added to a running alliance. Only unit tests and simulators cover them.
- Interfaces and sinks in overlapping losses, and a promotion, move or growth during another region's fault, except in the simulators.
- Clients of 0.4.0, and nodes with training, in the half-upgraded alliance.
