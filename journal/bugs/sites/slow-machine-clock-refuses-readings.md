# A slow machine clock made the site refuse current readings

Case `slow_machine_clock_refuses_readings`, found on real processes by an independent tester (a model). They were reported as in the future, although the site's time was right.

- **Cause:** Readings were validated and pruned by the machine's clock.
- **Fix:** The API passes the site's time.
- **Cost:** None measured.
- **Test:** `tests/site/test_daemon_limits.py::test_reading_is_dated_by_the_time_of_the_site`.
