# After a recovery from an old backup, a cancelled replacement reads accepted

Found by an independent tester (a model), on real processes: `recovery_revives_forgotten_replacement`. It breaks R6, R8 and R10, and is a variant of [this bug](bug-recovery-revives-forgotten-shifts.md). Open for lack of time: no fix was attempted.

- **Cause.** In the backup, the replacement is paired with its unacknowledged base. A paired shift is open, so `is_forgotten` ignores the floors. The peers have forgotten its cancellation, and report nothing.
- **Fix to try.** Answer `forgotten` for an accepted shift that is below the reported floors and open only through its pairing. The row itself must stay until the base is released, because the ledger follows the pairing.
- **Test.** Expected failure: `test_old_backup_does_not_revive_a_cancelled_replacement` in `tests/reservations/test_forgotten_endings.py`.
