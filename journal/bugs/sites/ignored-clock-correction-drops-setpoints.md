# An ignored clock correction dropped the running setpoint

Superseded by [site-time.md](../../site-time.md): a site now has three clocks.

Case `connectors6/ignored_clock_correction_drops_setpoints`, found on real processes by an independent tester (a model). The site and its operator were 60 s ahead, and the site was corrected. An admitted job got 3.9 of 13 kWh.

- **Cause:** The daemon ignores a step that the operator contradicts, so each revision started 60 s ahead and dropped the earlier setpoints. The comparison with the log time read only the wall clock, so such a site also booked shifts.
- **Fix:** A revision keeps the setpoints back to the wall clock's time, within the last two intervals. That is safe whichever clock is wrong. Both clocks are compared with the log time.
- **Given up:** A correction by more than about one interval leaves no setpoint until the operator is corrected or the daemon restarts. The site reads the same clocks if its own steps back wrongly beside a correct operator and correct equipment. That needs the other time, and two intervals cannot cover both. Measurements are dated by the scheduling clock for the same reason.
- **Test:** `tests/site/test_daemon_faults.py::test_revision_keeps_the_setpoint_of_an_ignored_clock_correction` and `tests/site/test_external_changes.py::test_scheduling_clock_that_ignores_a_correction_books_nothing`. `tests/site/test_open_bugs.py::test_large_correction_against_the_operator_clock_leaves_a_setpoint` is an expected failure.
