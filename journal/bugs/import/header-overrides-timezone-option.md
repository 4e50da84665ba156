# Do not read GMT/BST headers as UTC

- Case: `reports/header_overrides_timezone_option`, found by an independent tester (a model).
- Symptom: `Time (GMT/BST)` was read as UTC despite `--timezone`.
- Cause: Any `GMT` or `UTC` in the header fixed the offset.
- Fix: A header with summer time or two offsets, such as `GMT/BST`, needs `--timezone`.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_header_with_summer_time_uses_timezone_option` in `tests/history/test_misreads.py`.

That fix was incomplete: `connectors/summer_time_header_still_overrides`, found by an independent tester (a model). Other spellings of summer time were read as UTC, and `UTC/15min` no longer was. Now only a plain UTC header overrides `--timezone`; with any other, such as `Time (GMT)`, a conflict is refused. Without the option, summer time in an unknown spelling is still not recognized. Test: `tests/history/test_time_headers.py`.
