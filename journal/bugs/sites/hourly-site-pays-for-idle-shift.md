# An hourly site booked a whole hour for a job of 10 minutes

Case `hourly_site_pays_for_idle_shift`, found on real processes by an independent tester (a model). It booked 1,999 kWh for 333.

- **Cause:** Shifts were requested and counted in the site's intervals.
- **Fix:** A request covers only the steps of 5 minutes that have remote load, and the planner counts a shift for the periods that it covers.
- **Still open:** Within an interval, a shift has the peak of the remote load, and shrinks only by whole intervals. A setpoint must lie inside one shift, so a power for each step (considered) would bring the load home where two meet. `test_hourly_site_books_no_more_than_its_varying_load` is an expected failure.
- **Cost:** None measured.
- **Test:** `tests/site/test_bookings_time.py::test_hourly_site_books_only_the_five_minutes_with_load`.
