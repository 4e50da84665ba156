# A forced recovery dropped a limit or an acceptance that its disk had

Superseded by [deriving a lost decision](derived-decisions.md): from cluster version 6, no response awaits its commit record.

`recovery_drops_confirmed_entries`, found by an independent tester (a model). It was never released. The leader was killed just after it responded `applied`.

- **Cause.** A recovery [keeps only entries whose commit a later one records](bug-uncommitted-replacement-ends-shift.md), and responses preceded that record.
- **Fix.** Line changes, acceptances, endings, revocations, listings, events and exports wait until that record is committed (`leader/commit_records.py`). If leadership ends first, the gateways ask the next leader. A first fix covered only line changes, so an acceptance of the last 20 ms could be revoked.
- **Cost and limits.** One more commit for each of them, which adds [about 5 ms](../docs/performance/README.md#the-cost-of-committed-answers) to an acceptance. Refusals do not wait: a timeout has only 25 ms of its deadline left, and a recovery may decide a refusal again anyway.
- **Test.** `tests/reservations/simulation/test_uncommitted_suffix.py::test_limit_survives_a_recovery_just_after_its_response`, and the three tests after it.
