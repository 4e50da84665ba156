# A slow site clock left gaps between setpoints

Superseded by [site-time.md](../../site-time.md): a site now has three clocks.

Case `connectors2/slow_site_clock_leaves_gaps`, found on real processes by an independent tester (a model). With a clock 50 s behind, each setpoint arrived 35 s late, and the job was credited for that time. No release had the bug.

- **Cause:** Since [the fix for an operator's clock step](operator-clock-step-stops-site.md), the site consulted its operator's clock only after a step of its own.
- **Failed attempt:** The site adopted its operator's time. One [fast operator clock](fast-operator-clock-stops-load.md) then stopped the load of its sites and released their running shifts.
- **Fix:** A decision is due by the operator's clock if that is up to 300 s ahead. The site's time stays its own.
- **Given up:** If the equipment has the true time and the site's clock is behind, a revision is credited from the site's time, before it ran. Beyond a lag of 300 s, decisions arrive late too. 0.3.0 followed the operator here. The daemon sees the same inputs if the equipment shares the slow clock, or if the operator's is fast, and then the credit from the site's time is the correct one. No rule suits both, and this one needs a fault on the site's own machine.
- **Test:** `tests/site/test_daemon_faults.py::test_slow_site_clock_delays_no_decision`. The expected failure is `tests/site/test_open_bugs.py::test_start_with_a_slow_clock_credits_no_past_time`. Those in `tests/site/test_clock.py` are tests of the failed attempt.
