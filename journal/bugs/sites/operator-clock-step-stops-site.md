# A step of the operator's clock stopped its site

Superseded by [site-time.md](../../site-time.md): a site now has three clocks.

`sites/operator_clock_step_stops_site`, found by an independent tester (a model). After 25 s with the operator's clock 2 h ahead, the site had no setpoint for the present, and credited energy that never ran.

- **Cause.** Scheduling used the later of the two clocks, and decisions never went back.
- **Fix.** `SchedulingClock` follows the site's clock. After a step it continues on the boot clock while the operator's recent time is closer to that. An adopted step settles the energy until then, withdraws the setpoints, and releases no shift before the equipment confirms new ones. The daemon withdraws stored setpoints that reach beyond the next interval.
- **Cost and limits.** The operator's time no longer corrects [a site's clock that is behind](slow-site-clock-leaves-gaps.md). A restart while the clock is wrong looks like downtime, so the stored setpoints count as run. An adopted step of over a day drops the progress of the jobs that it passes.
- **Test.** `tests/site/test_daemon_faults.py::test_step_of_one_of_two_clocks_changes_no_setpoint`, `test_site_without_an_operator_follows_its_clock_there_and_back` and `test_restart_after_a_clock_correction_decides_the_present`
