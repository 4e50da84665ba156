# Read headers that name a start as interval starts

- Case: `connectors/start_header_read_as_end`, found by an independent tester (a model).
- Symptom: Times under `Start - End` or `Interval start (converted to UTC)` were stored one interval early.
- Cause: Any `end` or `to` in a header marked interval ends.
- Fix: A time header that names a start before an end marks starts, and `to UTC` marks no end.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_start_header_is_not_read_as_end` in `tests/history/test_misreads.py`.
