# A recovery from an old backup counted a revocation twice

Found by an independent tester (a model), on real processes: `restored_revocation_ends_twice`. A site acknowledged a restored revocation that was past retention, and `energy_mwh` went from 1.03 to -13.89. Fixed from cluster version 5.

- **Cause.** The release of a revoked shift lacked `REPEATED_OUTCOME_FLAG`, although the revocation is always sent first. A participant that had forgotten the shift counted it as a late ending. The message of an attestation had the same mistake.
- **Fix.** `send_revocation_update` sets the flag on both. A participant cannot forget a revoked shift before its release, so no first ending is missed. The totals of the resend cover a revocation that a stream reset dropped.
- **Cost.** None: both messages already followed a TERMS message, which has the flag.
- **Test.** `test_second_release_of_a_restored_revocation_changes_nothing` in `tests/reservations/test_old_backups.py`.
