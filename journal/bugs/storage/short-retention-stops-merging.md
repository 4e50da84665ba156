# A short retention turned merging off

`storage/short_retention_stops_merging`, found by an independent tester (a model). With `retention_seconds=60` and shifts 40 hours ahead, every snapshot added a file that was never merged.

- **Cause.** Only files from the same eighth of the retention period were merged, which held fewer than 16 snapshots. But a file lives until its last shift has ended, too.
- **Fix.** The period is an eighth of the file's lifetime: retention plus the lead time of its kind of file, or the retention of refusals if that is longer.
- **Cost.** With a short retention, a merged file can be deleted up to a quarter of that lifetime later. The default settings give the same periods as before.
- **Test.** `tests/reservations/test_background_jobs.py::test_files_that_outlive_a_short_retention_are_merged`
