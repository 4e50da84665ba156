# A recovery drops the line and interval of a revocation

Case `recovery_changes_revocation_cause`, found by an independent tester (a model). It is fixed only in part.

- **How it showed.** After its source's recovery, a revoked shift had no `line` or `interval`. If a sink's owner had revoked it, `detail` blamed a line's owner.
- **Cause.** Only the source stores which limit it was. The description took a missing limit for a line's. For a restored refusal it named `line127` and a time in 1970.
- **Fix.** Without a limit, `detail` names every possible cause. A no vote without an interval, as in a cold start, now has no `line` or `interval` either.
- **Open.** The two fields stay null. Outcome messages have no free byte for them, and a participant's row uses `limiting_interval` for the time of its own curtailment. That needs another message and a wider row, which were not attempted.
- **Test.** `tests/reservations/test_restored_causes.py`, with one expected failure.
