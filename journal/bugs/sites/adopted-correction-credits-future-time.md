# A clock correction that is adopted late credits time that never ran

Superseded by [site-time.md](../../site-time.md): a site now has three clocks.

Case `connectors8/adopted_correction_credits_future_time`, found on real processes by an independent tester (a model). The site's and the operator's clocks were 60 s ahead, and were corrected in that order. A job reported 10 kWh and got 5.

- **Cause:** `restart_timeline` settles energy until the old scheduling time, and withdraws setpoints that equipment on the corrected clock has not yet run.
- **Failed attempt:** Settling only until the earlier of the two times passes the test below, with 0.4 kWh in place of 5.4. But equipment on the operator's clock has run those 5.4 kWh, and the daemon reads the same clocks in both cases. The attempt would also drop the credit for time that ran before a backward step that is adopted at once.
- **Test:** `tests/site/test_open_bugs.py::test_late_adoption_of_a_clock_correction_credits_no_future_time` is an expected failure.
