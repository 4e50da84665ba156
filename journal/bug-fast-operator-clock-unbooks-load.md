# An operator's fast clock made its site release the running interval

Case `connectors3/fast_operator_clock_unbooks_load`, found on real processes by an independent tester (a model). With the operator 4 minutes ahead, a shortened job ran 2 MW without a booking, on a line that another site booked fully. No release had the bug.

- **Cause:** The replacement shift started at the 5-minute boundary of the operator's clock, but the setpoint used it earlier.
- **Fix:** That of [the stopped load](bug-fast-operator-clock-stops-load.md). A running shift is replaced only while both clocks are in the same 5-minute interval. A lead of over 300 s that lasts for 600 s is still open.
- **Cost:** The larger the lead, the later a running shift shrinks. Near 300 s, it may stay until its load ends.
- **Test:** `tests/site/test_bookings.py::test_replacement_keeps_the_running_interval_of_both_clocks`.
