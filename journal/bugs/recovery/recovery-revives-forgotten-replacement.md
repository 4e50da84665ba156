# After a recovery from an old backup, a cancelled replacement reads accepted

Found by an independent tester (a model), on real processes: `recovery_revives_forgotten_replacement`. It breaks R6, R8 and R10, and is a variant of [this bug](recovery-revives-forgotten-shifts.md). Fixed from cluster version 5.

- **Cause.** In the backup, the replacement is paired with its unacknowledged base. A paired shift is open, so `is_forgotten` ignores the floors. The peers have forgotten its cancellation, and report nothing.
- **Fix.** An accepted shift below the retention floors is answered `forgotten`, paired or not, and `rebuilding` until the floors are adopted. The row itself stays until the base is released, because the ledger follows the pairing.
- **Cost.** Without a recovery too, such a shift is now forgotten when its retention ends, and not when its base is released.
- **Tests.** `test_old_backup_does_not_revive_a_cancelled_replacement` and `test_cancelled_replacement_is_rejected_while_another_region_is_awaited` in `tests/reservations/test_forgotten_endings.py`.
