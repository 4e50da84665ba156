# The spent epsilon fell to 0 after a restart or restore

`training/spent_epsilon_falls_to_zero`, found by an independent tester (a model). The metric and `policy budget` gave 0 until the operator next trained, which needs a quorum.

- **Cause.** The gauge started at 0, only a contribution restored the ledger, and the command trusted any ledger.
- **Fix.** The gauge is NaN until a round is charged in a current ledger. The operator fetches its copy at its start. `node restore`, a start without a ledger, and a missing ledger write
  `privacy/outdated`, and the command gives no figure while that exists.
- **Limits.** Between the loss or rollback of a disk and the operator's start, nothing on that disk shows it. Alliances of 0.1.0 have no copy, so a restored one reports only the sites in its backup.
- **Tests.** `tests/learning/test_restored_budget.py`, `tests/rounds/simulation/test_site_ledger.py::test_ledger_is_restored_without_a_quorum`
