# One definition of an exceeded limit

## Problem
A cap has a limit, which admits shifts, and a tolerance, above which they are revoked. Only the leader's selection knew the tolerance.
The kernels and the status of a change compared with the limit, which gave four bugs.

## Definition

| Question | Compares the load with |
| --- | --- |
| Does a new shift fit? Is a limit `pending`? | The limit |
| Is a shift selected or revoked? Does a replacement lose its credit? Is a confirmation `pending`? | The threshold: the higher of the limit and the tolerance |

The tolerance is an array of the ledger. It is derived from the steps, so snapshots omit it. The kernels read it from cluster version 7, and only for a replacement or a revocation.

An overwritten limit stays `pending` in an interval until the load has fitted it or a later limit. A load above its limit cannot rise. So it is enough that a limit
which *starts* an excess writes a step of `EXCESS_SUBJECT`: no change with a lower version is pending there. The other regions store it like any step.

## Options
Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| Where the tolerance is | A field of the cell | It changes snapshots, and adds a sixth to what every request reads |
| | Its own array | Chosen |
| A replacement under a cap | Its credit less the excess | A site could not shrink from 300 to 280 MW under a cap of 250, or shorten its shift |
| | Its whole credit | Chosen. The load does not rise |
| Which limits are pending | Those whose ID a step has | An overwritten curtailment would read `applied` while its load runs |
| | A flag in each record | Every change would have to evaluate all pending ones |
| | The version at which the excess began | Chosen |
| A peer's unknown shift, after the recovery has ended | Tolerate it under a cap | Considered as a fifth instance, and wrong. The shift was never counted, so it can exceed the earlier, `applied` limit. Every schedule is a cap by default, so a faulty peer could overload most lines |
| | Admit it by the limit | Kept |

## Checks
`tests/reservations/test_excess_model.py` compares 12 random sequences of 120 operations with a model of each interval. All 12 fail with the rules of version 6.

Three checks had been loosened around these bugs, and are strict again from version 7:

| Check | Before | Now |
| --- | --- | --- |
| `revoked_under_cap` | Any earlier limit explained a revocation. A lossy recovery disabled it | Only a limit below the highest possible load. For the owner's own shifts, only until the load fitted, by the order of its log. A lossy recovery excuses only the shifts that it can affect |
| The probes' repetitions | Any could be `pending` | `applied_change_pending`, by the definition above |
| The probes' refused changes | A recovery could apply them | `repeated_change_differs` |

`tests/bench/test_cap_checks.py` and `test_probe_model.py` plant these violations, and the earlier checks missed them. One campaign with 16 faults, 5 of them
region losses, had no violation in 1,578 changes of the load's limits, 294 of them caps, and 1,038 of the probes', 44 of them repetitions beside an exceeded cap.
