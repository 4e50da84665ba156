# A site booked 20 hours ahead

Case `site_books_a_day_ahead`, found on real processes by an independent tester (a model). 39.7 MWh stayed booked after the last setpoint.

- **Cause:** Only a shift's start was compared with the booking window.
- **Fix:** Each request ends at most an hour after the setpoints.
- **Cost:** A long job needs a request every second interval, and any of them can be refused.
- **Test:** `tests/site/test_bookings_time.py::test_long_job_is_booked_one_hour_ahead`.
