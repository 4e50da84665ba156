# A restored ledger copy was reported as current

Found in a review of the fix for `training/restored_backups_refund_budget`, by a model. With an operator and the round log both restored, `policy budget` gave the backup's epsilon as current.

- **Cause.** The operator cleared `privacy/outdated` as soon as it had the aggregators' copy, which may be from a backup too.
- **Fix.** It clears the mark only in a round, where the other operators' receipts attest the ledger.
- **Cost and limits.** After a restore, the command gives no figure until a round reaches a quorum.
- **Test.** `tests/rounds/simulation/test_site_ledger.py::test_ledger_is_restored_without_a_quorum`
