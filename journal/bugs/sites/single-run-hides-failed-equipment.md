# `site run --once` exited with 0 although `apply_command` never ran

Case `single_run_hides_failed_equipment`, found on real processes by an independent tester (a model). It reported moved load, and left a shift of 2 MW booked for four hours.

- **Cause:** A single run returned normally while the equipment failed.
- **Fix:** It keeps only the capacity that the attempted setpoints may use, and raises an error that names the command. So does `fleet run --once`.
- **Only considered:** Treating a command that cannot start like exit code 199. Equipment may read `setpoints.json` by itself.
- **Cost:** A script that ignored failing equipment now sees exit code 1.
- **Test:** `tests/site/test_unknown_outcomes.py::test_single_run_fails_with_its_equipment`.
