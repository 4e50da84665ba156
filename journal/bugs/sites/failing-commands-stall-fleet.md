# Commands that failed at once stalled a fleet's healthy sites

Cases `failing_commands_stall_fleet` and `outage_delays_healthy_fleet_site`, found on real processes by an independent tester (a model). Behind 600 failing sites, a healthy one had no setpoints for 160 s after a start, instead of 28 s. With 999, its limits took 15 to 20 s.

- **Cause:** Each failing site started its command again every second. Hundreds of process starts a second filled the worker's event loop. Each failure also requests two scans of `/proc`, so their thread never rested.
- **Fix:** From the second retry on, a worker's sites take turns 40 ms apart. Changed setpoints, such as those of a limit or a revocation, do not wait for a turn. Scans use a tenth of the CPU.
- **Measured:** On one core of a busy machine, in one run each, the healthy site started after 69 s with the turns alone, and after 37 s with both.
- **Only considered:** An exponential backoff would also delay the recovery of a single failing site.
- **Cost:** With 1,000 failing sites in a worker, each is retried about every 40 s, so it recovers that much later. While many calls fail, each is reported up to ten scan times later.
- **Test:** `tests/site/test_pacing.py::test_repeated_retries_wait_for_other_sites_unless_the_setpoints_change` and `tests/site/test_apply_command.py::test_repeated_scans_use_a_tenth_of_the_time`.
