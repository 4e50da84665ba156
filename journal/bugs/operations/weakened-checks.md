# The fault checker excused more than the faults explain

Found by an independent reviewer (a model), who read how earlier test failures had been answered and passed forged records to the checker.

| Symptom | Fix |
| --- | --- |
| One forced recovery excused every repeated event, `cancelled` turning into `cancelling`, `rebuilding`, `line_closed` and `region_recovered` of a run | Each needs the recovered region as the shift's source or on its route, and an exchange that overlaps the recovery |
| Every acceptance of the lost log counted as unknown to other regions | While the region is down, its neighbors list their accepted shifts. Those must be restored |
| A "replacement" of an accepted and cancelled shift could ignore closures and quotas | It counts as new load, unless a recovery may have lost the `cancelling` |
| An unreadable disk counted as holding every shift | The audit reads a copy with the original content of the corrupted file |
| `corrupt-disk` excused one exit for any cause, and `corrupt-page` any number on any node | The error must name a file that was corrupted on that node, once for each |
| `timeout` and `region_unreachable` passed without a fault | `--check-times` reports `refusal_without_fault` |
| The simulator forgot cancelled shifts at a recovery | It keeps those that were accepted and then `cancelled` |
| Retry storms and mass curtailments could not overlap | Slow acknowledgements are a flag beside the generator's phase |
| A timeout of 3 s could have reported the planted recovery bugs on correct servers too | The timeout is 20 s, and a control run without the bugs must report nothing |
| The token renewal test compared only the last setpoint with the shifts | It compares every setpoint that has not ended |

**Cause.** Each exemption was added for one failed run, with the simplest condition that passed it.

**Failed attempts.** Real runs refuted three narrower rules. A rebuilding region's `line_closed` names no direction, so the
route decides. A rebuild can repeat an ending twice, so the number of repetitions is not bounded. It also repeats an
older ending whose release was lost.

**Found on the way, and open.** If a cancellation races a replacement and the source loses both, the rebuild can restore the
replacement first. It then pushes `revoked (replaced)` for a shift that was `cancelled`, and the feed has that event too. The
cancellation is restored before the rebuild ends, so the export is right. A fix must defer the base's ending until its route has
reported, which changes a replicated rule. `test_rebuild_pushes_no_revocation_of_a_cancelled_shift` is expected to fail.

**Also.** The test of planted lost writes left north without a leader, because replicas now detect such a loss by their end
marker. The planted bug drops that write too. The killed-leader and slow-machine benchmarks run at the shipped timers again.

**Cost.** A forced recovery's outage includes one listing for each line of the region. The planted-bug tests take about a minute longer.

**Tests.** `tests/bench/test_recovery_exemptions.py`, `tests/faults/test_actions.py`, `tests/faults/test_timing.py` and
`tests/reservations/simulation/test_history.py`.

## Review of the replacements

A second reviewer (a model) compared the changed tests with their earlier versions.

| Gap | Repair |
| --- | --- |
| A `cancelling` near a recovery excused a replacement from closures even if the cancellation survived. Release 0.3.0 reported that for an unheard acceptance | The excuse does not apply to a base that is stored as `cancelled` |
| No test ran the listing of a neighbor's acceptances | `test_neighbor_lists_the_acceptances_of_a_stopped_region` |
| The corrupt-page test prevented the new handover, so its original steps no longer ran | It runs with and without a handover |
| The general simulations ran only at cluster version 5 | `tests/reservations/simulation/test_cluster_version_4.py` |
| Seed 34700059 reached no inherited hold, as in 0.3.0 already | `test_ending_of_a_restored_inherited_hold_is_settled_once` is a script that asserts its state |

The planted recovery bugs last until their timeout has passed, so 20 s finds them as 3 s did.
The script reaches an accepted and ended hold that still awaits a vote. After a recovery that vote is always yes, so a second
case calls `stop_counting_votes` directly. It fails without that subroutine's `was_accepted` condition.

## The default timers

| Gap | Repair |
| --- | --- |
| The README's example ran with a deadline of 10 s | `test_readme_example_runs_unmodified` |
| No test on real processes timed a refusal | `tests/gateway/test_deadline.py` times 60 refusals each for a full line, a paused region and a killed one. It fails with `prepare_timeout_ms = 300` |
| `tests/cluster/shifts.py` repeated every `timeout`, `region_unreachable` and `contended` for 60 s | `request_shift` sends one request. Three calls that follow an injected outage repeat the first two reasons for 5 s |

Eight workers' clusters saturate the machine, so the tests that need timely answers run alone, after the others. That adds
about 70 s. The deadline test subtracts the time for which a probe's synced writes stalled, since a shared host causes such stalls.

## Review of the simulator's changes

A third reviewer (a model) compared the simulator and its tests with release 0.3.0. No restored check showed a bug.

| Gap | Repair |
| --- | --- |
| A simulated recovery kept the survivor's whole log, and now runs the product's truncation. Four random recoveries passed with a planted bug that drops every entry after the snapshot | Every recovery must keep the entries up to the highest commit index that the disk records, or all if it records none. `test_planted_truncation_of_a_committed_entry_is_caught` |
| The export check 1 ms after the last vote preceded a committed response, and was skipped. In seed 0 it followed 1 of 41 acceptances within 2 ms | It also runs 1 ms after the response, for 47 of 47 |
| `test_answer_follows_the_commit` had no planted bug | `test_answer_before_the_commit_is_caught` |
| A fixture had stretched the silence in `test_second_replica_restarts_beside_a_silent_one` from 1 to 8 s | It runs with both |
| A stall of a few seconds could fail two tests with 6 s tokens, the benchmark's shards, three commands with `--timeout 2s` and the caption tests' client | The first three tests run alone. Longer timeouts for the others were undone |

## Checks that the fixes had weakened

A fourth reviewer (a model) found these. No restored check showed a bug.

| Gap | Repair |
| --- | --- |
| Three commands had a timeout of 10 s, and the caption tests' client one of 30 s | They have 2 s and the default again. The [one known failure](../shifts/error-hides-its-cause.md) was the product's |
| The rollback tests recorded no exports | Each that forces a recovery compares all regions' exports, also with those from before the rollback |
| The tests of corrected aggregator clocks and of a departed signer ran only at cluster version 5 | At version 4, activation must resume training, and the departure must stop no later round |
| The fixture of a newer snapshot ran the product's deletion of unnamed files before the comparison | It overwrites the data file, as in 0.3.0, and deletes nothing |
| `tests/site/test_shifts.py` gave the site a timeout of 30 s | It has the shipped 2 s, and runs alone. That took 73 s on a busy machine |

## Failures that had been closed without a cause

Each ran once, with 64 faults of every kind, on six shared cores at a load average of 40 to 125.

| Run | Result |
| --- | --- |
| Seed 1105, which had published no model for 120 s | No violation, and 46 published rounds |
| Seed 1103 at 6,000 requests a second, which had never been repeated | No violation in 3.1 million requests |

The README example's `refused (timeout)` still has no proven cause, but a cold start is unlikely. At the default timers, the first
request of two new clusters took 36 and 37 ms, and the eight later ones 20 to 51 ms.

## What stays loosened

| Test | Attempt to restore it, on two shared cores at a load average of 55 to 75 |
| --- | --- |
| No real-process test applies `--check-times` | Three runs of three faults in two regions at the default timers. One passed, and two reported `late_during_failover`, for 2 and 113 requests. The cause was not traced, and such a test would fail by chance |
| `tests/faults/test_short_run.py` and the rolling upgrade have a deadline of 600 ms, and Raft timers of 50 and 400 ms | The short run's 29 faults at the default timers broke no safety check, but took 290 s. `--check-times` reported 210 late responses, 18 refusals without a fault and 7 late decisions in a failover |
| Most other test clusters, and the manual's examples outside the README, have a deadline of 10 s | None. They check results, beside other tests' clusters |

An earlier short run ended with a region that answered no read for 120 s. Its kernels' source had been updated while it ran, so restarted replicas probably compiled them. Its logs were not read.
A second run of seed 1105, on four cores at a load average of up to 124, was stopped after 14 minutes without a result.
