# Removing a site lowered the reported epsilon of an alliance of 0.1.0

Superseded by [retiring the block unit](../../block-unit.md).

`training/removal_lowers_block_epsilon`, found by an independent tester (a model). With `unit = "block"` or `budget_start = "backlog"`, `data remove` took the figure to 0.

- **Cause.** Without a site ledger, the report counted only stored meters.
- **Fix.** The ledger keeps the range of hours that each site ID has had, and the report uses it.
- **Cost and limits.** About 35 bytes a site. Release 0.3.0 drops the field, so sites that were removed under it stay unreported.
- **Test.** `tests/learning/test_ledger_integrity.py::test_removed_site_keeps_its_epsilon`
