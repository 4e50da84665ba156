# A daemon cancels a begun shift instead of adopting it

Case `adoption_cancels_started_shift`, found on real processes by an independent tester (a model). The job then ran at home.

- **Cause.** The [fix for a released running interval](client-acknowledges-adopted-shift.md) cancelled every shift from an earlier interval.
- **Fix.** The shift is replaced at once if the site's clock and the log time are both 10 s into the interval. Otherwise it stays booked, and is replaced once its load is home.
- **Cost.** A plan [waits for `apply_command`](single-run-leaves-adopted-shift-idle.md).
- **Test.** `tests/site/test_adopted_shifts.py::test_begun_shift_is_replaced_once_its_load_is_home` and `test_single_run_adopts_a_begun_shift`.
