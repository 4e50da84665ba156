# A region that had detected its rollback served its old state

`halted_region_reports_limit_applied`, found by an independent tester (a model). The region reported a limit of 100 MW as `applied` below a lost shift of 300 MW, and refused repetitions of accepted requests.

- **Cause.** The detection only halted streams.
- **Fix.** Until the forced recovery, the leader rejects every call, and every request that names an ID from before the detection. Its status names that action.
- **Failed attempt.** Rejecting new IDs too left them without the refusal that a halted stream promises.
- **Cost and limit.** The region lists nothing meanwhile. [IDs that are ahead](rolled-back-region-refuses-accepted-id.md) and [revocations](rolled-back-region-lists-old-revocations.md) needed further fixes. Before cluster version 5 the log does not record which side lost data, so a new leader must hear from the peer again.
- **Test.** `tests/reservations/simulation/test_rollback.py::test_region_that_knows_of_its_rollback_serves_no_old_state`
