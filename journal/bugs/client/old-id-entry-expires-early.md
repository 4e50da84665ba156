# The entry of an old ID expired before its window

Case `old_id_entry_expires_early`, found on real processes by an independent tester (a model). With a long admission window, a client never acknowledged its shift with an 80-hour-old ID.

- **Cause:** The longest lifetime, 75 hours from the ID's time, covered only the horizon.
- **Fix:** Two more lifetimes, up to 12 days.
- **Cost:** A lookup without a record tries nine files instead of seven.
- **Test:** `test_entries_are_by_site_and_outlast_their_window_only` in `tests/client/test_request_log.py`.
