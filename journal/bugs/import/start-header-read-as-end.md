# Read headers that name a start as interval starts

- Case: `connectors/start_header_read_as_end`, found by an independent tester (a model).
- Symptom: Times under `Start - End` or `Interval start (converted to UTC)` were stored one interval early.
- Cause: Any `end` or `to` in a header marked interval ends.
- Fix: A time header that names a start before an end marks starts, and `to UTC` marks no end.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_start_header_is_not_read_as_end` in `tests/history/test_misreads.py`.

That fix was incomplete: `connectors/end_header_read_as_start`, found by an independent tester (a model). It took any `from` for a start, knew no compounds such as `Endzeit`, and shifted ranges. Now a preposition counts only without an object, a range always gives its start, and a header that may name an end needs `--timestamps`. Test: `tests/history/test_time_headers.py`.
