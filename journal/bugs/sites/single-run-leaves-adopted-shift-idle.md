# `site run --once` leaves an adopted shift booked and unused

Case `single_run_leaves_adopted_shift_idle`, found on real processes by an independent tester (a model). With an `apply_command` of 6 s, the shift was neither replaced nor cancelled, and the load ran at home.

- **Cause.** A regression of [the deferred replacement](adoption-cancels-started-shift.md). After 5 s it was left to the next listing, which a single run never made.
- **Fix.** The plan waits until the command succeeds or fails. If the command recovers from a failure, a single run lists its unconfirmed shifts again before it exits.
- **Cost.** Such a plan waits up to 60 s. Its setpoints could not be applied during that call either. With an unconfirmed shift, a single run in an outage waits for one more listing and lookup to time out.
- **Test.** `tests/site/test_adopted_shifts.py::test_single_run_with_a_slow_command_uses_a_begun_shift`.
