# Accept clock ranges across a clock change

- Case: `reports/clock_ranges_read_as_offsets`, found by an independent tester (a model).
- Symptom: One range such as `01:45-03:00` made every range end a UTC offset.
- Cause: Every range had to span 1 to 60 minutes on the clock.
- Fix: A range such as `01:45-03:00` may span a clock change.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_clock_range_may_span_a_clock_change` in `tests/history/test_misreads.py`.

That fix was incomplete: `connectors/range_end_still_read_as_offset`, found by an independent tester (a model). A single range, or one irregular one, was read as an offset. Now only offsets that a zone has had are offsets, and a text that may be either is refused. Test: `tests/history/test_time_headers.py`.
