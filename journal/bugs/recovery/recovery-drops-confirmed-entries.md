# A forced recovery dropped a limit or an acceptance that its disk had

Superseded by [deriving a lost decision](../../derived-decisions.md): from cluster version 6, no response awaits its commit record.

`recovery_drops_confirmed_entries`, found by an independent tester (a model). It was never released. The leader was killed just after it responded `applied`.

- **Cause.** A recovery [keeps only entries whose commit a later one records](uncommitted-replacement-ends-shift.md), and responses preceded that record.
- **Fix.** Line changes, acceptances, endings, revocations, listings, events and exports wait until that record is committed (`leader/commit_records.py`). If leadership ends first, the gateways ask the next leader. A first fix covered only line changes, so an acceptance of the last 20 ms could be revoked.
- **Cost and limits.** One more commit for each of them, which adds about 5 ms to an acceptance. Refusals do not wait: a timeout has only 25 ms of its deadline left, and a recovery may decide a refusal again anyway.
- **Test.** `tests/reservations/simulation/test_uncommitted_suffix.py::test_limit_survives_a_recovery_just_after_its_response`, and the three tests after it.

These runs of `cerise bench shifts`, of 10 s at 25,000 requests a second on one 32-core virtual machine, are without and with that commit. No decision was
late, and the host disturbed the first run without it.

| Commit | Acceptance p50, ms | Acceptance p99, ms | Server cores |
| --- | --- | --- | --- |
| 5311a11 | 50.1, 47.7, 47.6 | 70.7, 58.4, 59.4 | 11.4, 10.9, 10.9 |
| 2d84356 | 53.1, 51.6, 52.4 | 65.3, 64.6, 68.0 | 11.3, 10.9, 11.0 |
