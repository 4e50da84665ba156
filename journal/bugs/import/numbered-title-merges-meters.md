# Meters whose titles differed only in a number were merged

Found by an independent tester (a model) as `numbered_title_merges_meters`. Exports titled `Site: depot-7` and `Site: depot-8` became one series, as did four other pairs.

- **Cause.** Every group of up to four digits was masked as a period, and a list of exceptions rescued some. The same mask let another meter's title between the rows pass as a repeated title.
- **Fix.** The default is reversed: only recognized dates, times, periods and totals are masked. A number is joined to the word before it, since `Hall 1 Meter 1` was otherwise a subset of `Hall 1 Meter 2`.
- **Cost.** An ambiguous number asks for `--name`: the year in `Lastgang 2025`, as in `Store 2014`, and the day in `Report 2 June`, as in `Hall 2 June 2025`.
- **Test.** `tests/history/test_unexplained_tables.py::test_title_of_another_meter_needs_a_name`, `test_title_of_another_period_needs_no_option` and `test_title_of_another_meter_between_the_rows_is_not_skipped`
