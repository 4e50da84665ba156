# A second restart released a shift that the equipment still followed

Case `connectors3/second_restart_releases_running_shift`, found on real processes by an independent tester (a model). After `interval_minutes` went from 60 to 5, with a failing `apply_command` and two restarts, 2 MW stayed in a setpoint for 50 minutes without a booking. No release had the bug.

- **Cause:** A new process took the end of the equipment's possible load from the stored commitments, which the first restart had truncated.
- **Fix:** `state.json` keeps that end as `unknown_until`. Every start and every withdrawal of commitments raises it, and only a successful application resets it. A site without stored commitments assumes the longest interval.
- **Cost:** One optional field in `state.json`. A site that has lost its disk keeps its shifts for up to two hours while `apply_command` fails.
- **Test:** `tests/site/test_daemon_faults.py::test_load_of_a_longer_interval_may_run_until_a_success`.
