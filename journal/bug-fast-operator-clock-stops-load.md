# An operator's fast clock stopped load that was still credited

Case `connectors3/fast_operator_clock_stops_load`, found on real processes by an independent tester (a model). With the operator 4 minutes ahead, a revision left the equipment without a setpoint. The API gave 31.5 kWh, the setpoints 11.5 kWh.

- **Cause:** Since [the fix for a slow site clock](bug-slow-site-clock-leaves-gaps.md), the site followed the lead and dropped the setpoints before that time. Adopting the lead, its correction and a restart each withdrew setpoints too.
- **Fix:** Two clocks cannot show which is wrong, so a lead of up to 300 s is an uncertainty and no step. Revisions start at the later time. Setpoints and shifts stay until they have ended by the earlier one. After a correction or a restart, the time does not fall below `accounted_until`. The first revision waits for the operator's time, as the first decision did, because nothing withdraws it afterwards.
- **Cost:** Under a fast operator, a change takes effect late by the lead. Under a slow site, capacity is released that much later. A start takes up to 2 s longer. `state.json` has one more optional field.
- **Still open:** If the first adoption of a lead passes the last decided interval, the skipped time has no setpoint and no credit. Filling it would credit a slow site for its past. A lead of over 300 s that lasts for 600 s is still a step, and stops the load if the operator is wrong: `tests/site/test_open_bugs.py::test_operator_clock_that_stays_an_hour_ahead_stops_no_load`.
- **Test:** `tests/site/test_daemon_faults.py::test_fast_operator_clock_keeps_the_credited_setpoints`, the two tests after it, and `tests/site/test_bookings.py::test_shift_is_released_only_after_its_load_has_ended_by_both_clocks`.
