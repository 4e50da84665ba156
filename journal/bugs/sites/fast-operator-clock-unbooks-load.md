# An operator's fast clock made its site release the running interval

Case `connectors3/fast_operator_clock_unbooks_load`, found on real processes by an independent tester (a model). With the operator 4 minutes ahead, a shortened job ran 2 MW without a booking, on a line that another site booked fully. No release had the bug.

- **Cause:** The replacement shift started at the 5-minute boundary of the operator's clock, but the setpoint used it earlier.
- **First attempt:** A shift was released only by the earlier of both clocks, which held idle capacity.
- **Fix:** [The operator's clock no longer sets the site's time](fast-operator-clock-stops-load.md).
- **Test:** `tests/site/test_bookings.py::test_replacement_keeps_the_running_interval_of_both_clocks`.
