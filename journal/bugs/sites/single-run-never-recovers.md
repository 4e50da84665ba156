# After one failure, `site run --once` killed every slow call

Case `single_run_never_recovers`, found on real processes by an independent tester (a model). Each later run killed a healthy command of 20 s after 15 s.

- **Cause:** The run did not wait if the equipment was failing, which it read from the state of the earlier process.
- **Fix:** It waits until the setpoints are confirmed or a call of its own has failed, also if that takes two calls.
- **Cost:** Every run with a hanging command takes 75 s, not only the first.
- **Test:** `tests/site/test_unknown_outcomes.py::test_single_run_waits_for_its_own_slow_call`.
