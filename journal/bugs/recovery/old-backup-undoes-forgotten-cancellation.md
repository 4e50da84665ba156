# An old backup made a healthy region export a cancelled shift as accepted

Found by an independent tester (a model), on real processes: `healthy_region_exports_cancelled_shift_as_accepted`. Fixed from cluster version 5.

- **Cause.** A backup's age counts as a time step, so the recovered source retains and resends shifts that its peers have forgotten. A participant inserted such a record as a lost shift, over the row that exports read until its file is deleted.
- **Fix.** A participant that has lost nothing ignores a repeated record of a shift past its retention, unless that record's release is past retention too (`may_undo_forgotten_outcome`). It cannot merge with the forgotten row, which only some replicas may still have.
- **A regression, since fixed.** A participant that was cut off beyond retention, and whose copy of a revocation the source's recovery dropped, gets that revocation only in its totals, and exported the shift as `accepted`. [The check of imported totals](../exports/transit-exports-revoked-shift-as-accepted.md) fails that export, within its limits. The expected failure had missed that, because it read the rows without the line export's checks.
- **Tests.** `test_backup_does_not_undo_a_forgotten_cancellation_of_a_participant` and `test_participant_exports_a_dropped_revocation_of_a_forgotten_shift` in `tests/reservations/test_old_backups.py`.
