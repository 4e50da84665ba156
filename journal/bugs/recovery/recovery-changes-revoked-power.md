# A recovery changed the power of a flexible shift that was revoked before its acceptance

Case `recovery_changes_revoked_power`, found by an independent tester (a model). After overlapping losses a shift was revoked with 50 MW. After another recovery of its source it had 300 MW.

- **Cause.** [The fix for cancellations](recovery-changes-cancelled-power.md) took the source's power only from a message that both ends and releases a shift. A revocation does that in two messages, so each participant kept its own grant, and the first report decided.
- **Fix (cluster version 7).** A release always sets that power. Before it, a revocation lowers the hold to it, since no acceptance can have exceeded any grant.
- **Cost.** None.
- **Test.** `test_flexible_shift_that_is_revoked_before_its_acceptance_keeps_its_power` in `tests/reservations/test_restored_causes.py`
