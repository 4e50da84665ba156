# Load kept moving to a region that `sinks` excluded

Case `changed_sinks_keep_old_shifts`, found on real processes by an independent tester (a model). 2 MW ran on in a region without a sink, under a shift of another 19 hours.

- **Cause:** No stored or adopted shift was compared with the setting.
- **Fix:** With `sinks`, any other shift carries no load, and is cancelled like every unused one.
- **Cost:** None measured.
- **Test:** `tests/site/test_shift_sinks.py::test_shift_outside_new_sinks_carries_no_load_and_is_cancelled`.
