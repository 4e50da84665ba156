# An operator's fast clock stopped load that was still credited

Case `connectors3/fast_operator_clock_stops_load`, found on real processes by an independent tester (a model). With the operator 4 minutes ahead, a revision left the equipment without a setpoint. The API gave 31.5 kWh, the setpoints 11.5 kWh. In `connectors4/large_operator_lead_stops_load`, a lead of an hour stopped the load after 10 minutes.

- **Cause:** Since [the fix for a slow site clock](slow-site-clock-leaves-gaps.md), the site followed the lead and dropped the setpoints before that time. Adopting the lead, its correction and a restart each withdrew setpoints too.
- **Failed attempt:** A lead of up to 300 s counted as an uncertainty: revisions started at the later time, and setpoints and shifts stayed until the earlier one. That [overcharged a battery](fast-operator-clock-overcharges-battery.md), and left [a gap](fast-operator-clock-skips-setpoints.md) and [larger leads](large-operator-lead-unbooks-load.md). `record_progress` also chose among jobs of one name by the operator's time.
- **Fix:** The rule is removed. Setpoints, accounts and bookings use only the site's clock. The operator's clock only contradicts a step, and makes a decision due up to 300 s earlier, which is safe whichever clock is wrong. Shifts are protected by [a comparison with the log time](site-clock-skew-runs-unbooked-load.md).
- **Cost:** [A slow site clock](slow-site-clock-leaves-gaps.md) is no longer corrected for equipment that has a clock of its own.
- **Test:** `tests/site/test_daemon_faults.py::test_operator_clock_that_stays_an_hour_ahead_stops_no_load`, `test_fast_operator_clock_keeps_the_credited_setpoints` and `test_progress_goes_to_the_job_that_runs_by_the_site_clock`.
