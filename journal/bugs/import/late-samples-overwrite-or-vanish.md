# Late samples overwrote their neighbors, or were not stored

- Case: `connectors/late_samples_overwrite_or_vanish`, found by an independent tester (a model).
- Symptom: Two samples that arrived 8 days late replaced the means of nine confirmed ones, and a single one left its gap.
- Cause: Raw readings were deleted after 7 days, and means were computed from the remaining ones.
- Fix: Raw readings are kept for the two years in which a late one is accepted. A marker row, which 0.3.0 deletes, records before which time they may be incomplete; there a sample changes a mean only with `replace`.
- Cost: A site stores up to two years of raw readings instead of a week. The format is the same. A late sample in a gap between readings that 0.3.0 deleted still has no neighbor to hold until.
- Test: `tests/history/test_late_changes.py`.
