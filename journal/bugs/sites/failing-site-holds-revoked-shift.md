# A failing site never released a revoked shift that no setpoint had used

Case `failing_site_holds_revoked_shift`, found on real processes by an independent tester (a model). 130 s after the equipment began to fail, 2,000 kW were still held and the limit was `pending`.

- **Cause:** The acknowledgement always waited for a successful call.
- **Fix:** It also ends once no confirmed or attempted setpoint can run load under the shift, or under the one that it replaces, by the earliest clock.
- **Cost:** None measured.
- **Test:** `tests/site/test_bookings_time.py::test_failing_site_acknowledges_a_revoked_shift_that_no_setpoint_has_used`.
