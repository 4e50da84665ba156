# A curtailment revoked the older shift

`history/curtailment_revokes_older_shift`, found by an independent tester (a model). A shift with an early ID counted as old, so a preview and its change could name different shifts.

- **Cause.** Candidates were sorted by acceptance only within groups of ID times.
- **Fix.** A candidate waits until no unread ID can have been accepted later.
- **Cost and limits.** A scan reads at least two admission windows of IDs. A shift that was decided more than that after its ID's time can still count as older than it is.
- **Test.** `tests/reservations/test_curtailment.py::test_curtailment_revokes_the_last_accepted_shift`
