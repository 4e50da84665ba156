# Changed settings stopped a fleet's sites for a minute

Case `fleet_settings_apply_late`, found on real processes by an independent tester (a model). 17 s after a lower cap for 1,000 depots, 809 were above it and 761 did not run.

- **Cause:** All sites stopped at once, and were started 40 ms apart.
- **Fix:** A site keeps running until its turn, and restarts at once. The settings are read every second.
- **Second cause:** 1,000 restarts still took 26 s on one core of a loaded machine (one run), and the sites' polls took half of that core.
- **Second fix:** A running site takes new settings at a revision, unless its components or pending credits are built on them. A full worker polls each site once a second instead of four times, and a request wakes it.
- **Failed attempt:** With one restart in each iteration of the event loop, they took 118 s, because 1,000 polling sites make each iteration long. It is now 32.
- **Cost:** In a full worker, a changed `jobs.toml` is noticed after up to 2 s instead of 0.5 s.
- **Test:** `tests/site/test_daemon_limits.py::test_changed_site_restarts_without_a_turn_of_the_host`, and the two tests after it.
