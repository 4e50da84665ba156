# A relative time raised a limit early

`relative_time_raises_limit_early`, found by an independent tester (a model). `--start +1946s` raised a limit four minutes early, and a relative end lifted a lower one early.

- **Cause.** The command line rounded relative times down, as for shifts, before the region could round them safely.
- **Fix.** Line changes pass exact times.
- **Cost and limits.** `line open` with the relative window of an earlier `line close` leaves the two partly covered intervals closed.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_relative_times_of_a_change_are_exact`
