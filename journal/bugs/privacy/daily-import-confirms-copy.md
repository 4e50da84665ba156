# A later daily file confirmed a copy, which got a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

An independent tester (a model) found two regressions of [the repeated comparison](imported-name-compared-once.md) on real processes. Neither was released.

| Case | Effect |
| --- | --- |
| `daily_import_confirms_copy` | A pulse count of a real meter was confirmed by its second daily file, and trained |
| `site_post_reviews_all_meters` | With two idle meters, each posted reading compared a site's whole history: 215 ms instead of 40 |

- **Cause.** The last comparison was at 8 days, but shifted and pulse copies show only with 13 days in one chunk. Excluded names were reviewed in every write, and a site's store never trains.
- **Fix.** A name is also compared when it exceeds 28 days, before it can get a budget. Excluded names are reviewed only in a write in which some load passes 8 or 28 days.
- **Cost.** A fleet with daily files is confirmed on its eighth day, not its second. A name that is still excluded after 28 days usually needs `data confirm`.
- **Limits.** Two long loads whose common period grows only later are [compared at their first ledger entry](late-file-hides-copy.md).
- **Regression.** [A confirmed closed meter excludes current ones](confirmed-meter-excludes-fleet.md).
- **Tests.** `test_copy_in_daily_files_gets_no_second_budget` and `test_reading_of_a_long_meter_compares_no_loads` in `tests/learning/test_repeated_imports.py`
