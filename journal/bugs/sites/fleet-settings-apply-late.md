# Changed settings stopped a fleet's sites for a minute

Case `fleet_settings_apply_late`, found on real processes by an independent tester (a model). 17 s after a lower cap for 1,000 depots, 809 were above it and 761 did not run.

- **Cause:** All sites stopped at once, and were started 40 ms apart.
- **Fix:** A site keeps running until its turn, and restarts at once. The settings are read every second.
- **Still open:** 1,000 restarts took 26 s on one core of a loaded machine (one run), instead of 58 s. Each needs about 25 ms, with four durable writes. `test_lower_cap_needs_no_restart` is an expected failure.
- **Failed attempt:** With one restart in each iteration of the event loop, they took 118 s, because 1,000 polling sites make each iteration long. It is now 32.
- **Cost:** None measured.
- **Test:** `tests/site/test_daemon_limits.py::test_changed_site_restarts_without_a_turn_of_the_host`.
