# Commands that failed at once stalled a fleet's healthy sites

Cases `failing_commands_stall_fleet` and `outage_delays_healthy_fleet_site`, found on real processes by an independent tester (a model).

- **Cause:** Each failing site started its command again every second. Hundreds of process starts a second filled the worker's event loop.
- **Fix:** From the second retry on, a worker's sites take turns 40 ms apart. Changed setpoints, such as those of a limit or a revocation, do not wait for a turn.
- **Only considered:** An exponential backoff would also delay the recovery of a single failing site.
- **Cost:** With 1,000 failing sites in a worker, each is retried about every 40 s, so it recovers that much later.
- **Test:** `tests/site/test_pacing.py::test_repeated_retries_wait_for_other_sites_unless_the_setpoints_change`.
