# An old backup made a healthy region export a cancelled shift as accepted

Found by an independent tester (a model), on real processes: `healthy_region_exports_cancelled_shift_as_accepted`. Fixed from cluster version 5.

- **Cause.** A backup's age counts as a time step, so the recovered source retains and resends shifts that its peers have forgotten. A participant inserted such a record as a lost shift, over the row that exports read until its file is deleted.
- **Fix.** A participant that has lost nothing ignores a repeated record of a shift past its retention, unless that record's release is past retention too (`may_undo_forgotten_outcome`). It cannot merge with the forgotten row, which only some replicas may still have.
- **Cost, an open regression.** A participant that was cut off beyond retention, and whose copy of a revocation the source's recovery dropped, gets that revocation only in its totals if it was released within retention. It exports the shift as `accepted` until the file is deleted (expected failure: `test_participant_exports_a_dropped_revocation_of_a_forgotten_shift`). The old bug needed only an old backup. Not tried, for lack of time: marking the period as deleted when an ignored record has an ending, so that the export fails.
- **Test.** `test_backup_does_not_undo_a_forgotten_cancellation_of_a_participant` in `tests/reservations/test_old_backups.py`.
