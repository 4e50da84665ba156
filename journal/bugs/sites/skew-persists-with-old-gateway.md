# A corrected clock still counted as skewed through a gateway of 0.3.0

Case `connectors8/skew_persists_with_old_gateway`, found on real processes by an independent tester (a model). After the correction, four revisions booked nothing, and no skew was logged.

- **Cause:** A regression. [Without a time from the region](region-outage-reads-as-clock-skew.md), the site kept its previous result.
- **Fix:** A site with skew then compares its clocks with the previous sample, and logs a skew that remains. That sample never starts a skew.
- **Limits:** If the region's time was the wrong one, the skew lasts until the region reports a time or the daemon restarts. The load runs at home until then.
- **Test:** `tests/site/test_external_changes.py::test_correction_ends_the_skew_although_the_region_reports_no_time`.
