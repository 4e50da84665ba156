# The rolling upgrade test failed for four hours in every 36

Found by a developer (a model), in a test run.

- **Symptom:** `book_whole_line` was granted 20 MW instead of 400.
- **Cause:** The test takes its load's window from the time of day. The control room of window 0 sets quotas of 20 MW, which cover
  every interval. The servers were right, and the assertion was wrong for that window.
- **Fix:** The test takes the next window instead of window 0. Its assertions, timers, rate and seed are unchanged.
- **Test:** `tests/compatibility/test_rolling_upgrade.py`.
