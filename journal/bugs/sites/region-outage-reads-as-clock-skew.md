# A site with a correct clock cancelled its shifts after an outage

Case `connectors6/region_outage_reads_as_clock_skew`, found on real processes by an independent tester (a model). It showed in 4 of 6 outages of all replicas for 65 s.

- **Cause:** A regression. The [clock comparison](site-clock-skew-runs-unbooked-load.md) used the time of the region's last entry, which precedes the outage until the region has set its time.
- **Fix:** A line report also has `current_time_ms`, the leader's present log time, unless that is `unknown` or `ahead`. Without it, the site keeps its previous result. A cached sample that shows skew is read again.
- **Cost:** One optional protocol field. A site makes no comparison through a leader or gateway of 0.3.0.
- **Test:** `tests/site/test_external_changes.py::test_old_last_entry_is_no_clock_skew` and `tests/reservations/simulation/test_reported_time.py`.
