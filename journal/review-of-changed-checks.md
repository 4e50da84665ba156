# Review of the checks that changed after 0.5.0

An independent reviewer (a model) read each test, checker and benchmark check that changed between 4b4f1c0f and fecac5b2, about 200 files.
Hunks that only add a test were skipped, and of the benchmarks that only measure, just the lines that check a result were read.
A changed check must be as strict as before, unless it asserted a bug, or a behavior that was changed on purpose. The review also covered the exemptions that 0.5.0 had added.

## Restored

| Check | Weakness | Now |
| --- | --- | --- |
| The fault benchmark's attestations | A `pending` result that listed shifts was recorded as `applied`, and never repeated | It is recorded as it is. The same change must be `applied` once the sites have acknowledged |
| `answer_status` | Without a recorded fault, any gap in a region's acceptances excused `rebuilding`. So did a fault of any age | The gap must begin before a fault of that region is 60 s past, or be the cluster's start. Runs whose faults are outside their record say so |
| The window of a region's loss | Any fault that lasted until the loss widened it | Faults of gateways, operators and sites do not. The injector never overlaps a loss, so only a supplied timeline uses this window |
| `model_parent` | A rollback could lose a model that only the aggregators' copies held | A model that was published before the copy must survive. Tested with mocks, and not in a campaign |
| The test of a missed round | A constant job delay had replaced the random stalls, after a failure | It runs both ways. With stalls, every round must be published, and a count may be off by two. Ten further seeds passed |
| The flood of lookups | Jobs took 1 ms instead of up to 120 ms, after a failure | Also 10 and 50 ms. At 90 ms the other site's lookup is shed |
| The standby's action | It matched a prefix of the command | The whole command |

No restored check found a fault of the product. A run with two mass curtailments and two killed regions, on starved cores, finished its attestations, and failed only because no round was published.

## Planted errors

Each of these made a test fail.

| Subject | Error |
| --- | --- |
| Final answers | `bench`, or the campaign's load checker, excuses a second decision under version 7. The simulated servers lack the admission floor, the record of losses, or the detection of repetitions |
| A timeout in the simulator (new test) | It is lost without a no vote, or is reversed beside one |
| Repeated changes | The probes accept `pending` for an applied change |
| `revoked_under_cap` | A limit of any value explains a revocation |
| `replaced_by_nothing` | A run that is cut short excuses a rejected replacement |
| The fleet check (new tests) | A setpoint is 1 or 12 s late. Unreliable equipment exceeds a limit, or its shortfall is not reported |
| The gradient quorum | The score is ignored. The test of 10 operators of 200 sites still passes then, since they withhold their gradients; that of the worst history fails |
| A model's version after a restart with slow clocks | The server confirms any model |

## Changed, and as strict

- The sinks' settlement compares the energy and the amount of each operator and day, instead of the energy at each price. A page no longer has prices, and no export shows more.
- The load generator's nearest start is one interval later for 61 s of every 300. It only stops sending requests whose start can pass, and `past_window` stays a violation.
- The site API's example moved its limit by an hour, and must print the same.
- Two tests of a site's bookings wait for the booking. A running interval that was released cannot be booked again, so waiting hides nothing.
- The end of cluster version 5 (158abbb6) deleted 14 tests of its writers, its activation and its forced recovery, and moved or replaced four. `test_recovery_cases.py` and `test_several_recoveries.py` cover backups that predate a region.
- 76a4f634 tightens its four checks. The deferral test has three more seeds, in which its planted bug must show.

## Still weaker, and why

| Check | Reason |
| --- | --- |
| `export_changed` excuses a vanished undecided row that its destination counts | Needed: a no vote stores nothing. In a scripted grid, such a row was `not_found` after its source's loss |
| It excuses an undecided partial shift's power, and is skipped after a lossy recovery | Regions store different powers until the decision (by reading). From version 6, only overlapping losses are lossy |
| The replacement checks excuse unread answers in a run that is cut short | Such a record has no other evidence. Only an unanswered replacement is excused |
| A refusal that no peer stores may read `not_found` or `expired` after a loss, and a revocation `accepted` until its acknowledgement | [Documented](../docs/reservations.md#what-can-be-lost). Neither may be reversed |
| `answer_status` accepts `region_unreachable` from a source without a recent acceptance | A starved region is isolated without a fault. `--check-times` reports it |
| The tests of rolling upgrades and the handover benchmark still excuse `rebuilding` after any gap | They record no faults |
| `job_late` allows a second for each change of power, and skips unreliable equipment and jobs that lost their admission | Sites credit whole seconds. `shortfall_unreported` covers the skipped jobs. Idle capacity is checked only at the end |
| The first window of a backlog may have 1,500 or 2,666 messages, instead of 500 | The window now grows with the round trip, on purpose |
| Site tests in one process wait up to 60 s for the optimizer | They check optimal plans. `test_solver_faults.py` and the daemons' own processes cover short waits |
| A restart of the aggregators without downtime may keep a wrong clock for a minute | A frame in flight passes that clock on. The test also runs with downtime, and its old limit |
| The metric, the HTTP call and the preview of a line's confirmation are tested only in `test_upgrade_from_version_5.py` | That test moved there with version 5, and needs the Git history |
| The repair of disjoint corrupt pages is an expected failure again, with one of its two layouts | Its fix lost confirmed cancellations, and was undone (19d382fb) |
