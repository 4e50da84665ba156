# Refuse dates that may start with a two-digit year

- Case: `connectors/two_digit_year_guessed`, found by an independent tester (a model).
- Symptom: `25-03-14` was stored as 25 March 2014.
- Cause: A first field above 12 was taken as proof that the day comes first.
- Fix: Dates such as `25-03-14` need `--date-order` or four-digit years if they lie closer together with the year first (with hyphens, at least as close).
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_leading_two_digit_year_is_refused` in `tests/history/test_misreads.py`.

That fix was incomplete: `connectors/year_first_dates_still_misread`, found by an independent tester (a model). One-digit months and month names escaped the check. Now it covers every date that starts and ends with two digits, and a single day needs `--date-order` unless it is written with points. Test: `tests/history/test_time_headers.py`.
