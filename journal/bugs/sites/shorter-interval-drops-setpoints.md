# Lowering interval_minutes withdrew the running setpoint

`sites/shorter_interval_drops_setpoints`, found by an independent tester (a model). The site had no setpoint until minute 50, but credited the job in full.

- **Cause.** A revision started two of the new intervals before the end of the old one.
- **Fix.** The daemon withdraws setpoints that reach beyond the next interval, with their credit, and decides from the present.
- **Cost and limits.** None.
- **Test.** `tests/site/test_daemon_faults.py::test_shorter_interval_keeps_the_running_job`
