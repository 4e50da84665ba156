# A short register with one fall was imported as a load

`short_register_is_load`, found by an independent tester (a model). Three days of totals were stored as hourly energy.

- **Cause.** To accept two days of a ramping load, [an earlier fix](register-with-outliers.md) ignored rare falls only if a typical rise was under 1% of the level.
- **Fix.** That exception applies only to values that repeat every day. Other doubtful series are refused, and the message names `--allow-rising`.
- **Cost and limits.** One or two unequal ramps of a real load need that option. A fall among ten rises or fewer still counts as a load's.
- **Tests.** `test_short_register_with_a_wrong_reading_is_cumulative` and `test_short_register_is_cumulative_wherever_it_falls` in `tests/history/test_register_outliers.py`
