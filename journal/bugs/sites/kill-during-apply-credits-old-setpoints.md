# A stop during `apply_command` credited the old setpoints

Case `kill_during_apply_credits_old_setpoints`, found on real processes by an independent tester (a model). After SIGTERM during a call that stopped a job, `delivered_kwh` was 38.6 of a real 3.4, and `missed_kwh` was empty.

- **Cause:** Only confirmed setpoints were stored, and they were credited for the whole downtime.
- **Fix:** [The site stores each attempt](../../site-unknown-outcomes.md), and credits the lower power.
- **Only considered:** Letting the call finish on SIGTERM would not cover SIGKILL.
- **Cost:** One more write of `state.json` for each call. A job may get more than its energy.
- **Test:** `tests/site/test_unknown_outcomes.py::test_credit_never_exceeds_the_meter`.
