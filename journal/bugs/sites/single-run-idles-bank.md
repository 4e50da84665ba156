# One failed call idles a bank for the interval of a single run

Case `single_run_idles_bank`, found by an independent tester (a model) in the same fix as [`reports_idle_bank`](reports-idle-bank.md). The first call exits with 1, the retry succeeds, and `site run --once` exits with 0 with the bank at 0 kW.

**Cause.** The retry gets idle setpoints. Only a catch-up revision restores them, and a single run makes none.

**Fix.** A single run that is behind its plan after a confirmed call makes one revision, and waits for its call.

**Cost.** One more call of `apply_command` in such a run. If that fails, the run exits with an error.

**Test.** `test_single_run_resumes_a_bank_after_a_failed_call`.
