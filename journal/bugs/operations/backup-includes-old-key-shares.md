# A backup included old key shares

A defect of `node backup`, found by a review of the code (a model). It copied `data.old/keys` after the data had been moved away, as the manual advises.

- **Cause.** The exclusions named only `data`.
- **Fix.** Every other directory with a data directory's `owner` file is omitted.
- **Cost and limits.** Earlier backups keep such shares.
- **Test.** `tests/cluster/test_backup.py::test_data_that_was_moved_away_is_omitted`
