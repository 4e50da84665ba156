# An operator's lead of over 300 s released a running interval

Case `connectors4/large_operator_lead_unbooks_load`, found on real processes by an independent tester (a model). After the lead drifted from 295 s to 307 s, 2 MW ran beside 10 MW accepted on a 10 MW line. 0.3.0 has the bug too.

- **Cause:** [The clock's uncertainty](fast-operator-clock-stops-load.md) was 0 above a lead of 300 s, so a replacement started after the site's present.
- **First attempt:** A shift was released only by the earlier of both clocks, which held idle capacity.
- **Fix:** [The operator's clock no longer sets the site's time](fast-operator-clock-stops-load.md).
- **Test:** `tests/site/test_bookings.py::test_operator_lead_above_300_seconds_keeps_the_running_interval_booked`.
