# Two rows from 02:00 to 03:00 refused a table of limits

`repeated_hour_limits_are_refused`, found by an independent tester (a model). Publishers write the repeated autumn hour that way.

- **Cause.** The end 03:00 was always winter time, so the clock never went back between two texts.
- **Fix.** It is the moment of the change if the direction's next row starts in the second hour.
- **Cost.** None.
- **Test.** `tests/client/test_limit_files.py::test_rows_of_the_repeated_hour_may_both_end_at_three`
