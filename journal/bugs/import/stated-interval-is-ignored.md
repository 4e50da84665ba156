# Stated intervals were ignored

- Case: `reports/stated_interval_is_ignored` and `reports/file_library_september_2025_refused`, found by an independent tester (a model).
- Symptom: Eight hourly rows after quarter hours had four times their power, alternate empty cells halved it, and the File Library's September 2025 was refused.
- Cause: Intervals came only from the spacing of the values.
- Fix: A range, an end column or a resolution code gives each row's interval. Without one, empty rows count as rows, and a column of a wide table that may have gaps or a coarser period is refused.
- Cost: The ends are parsed too. Fewer than 12 coarser rows in a table that states no interval are still read as gaps.
- Test: `tests/history/test_intervals.py`; `test_stated_interval_is_used` and `test_resolution_code_is_used` in `tests/history/test_misreads.py`.
