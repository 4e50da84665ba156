# One failed call idles a bank for the interval of a single run (open)

Case `single_run_idles_bank`, found by an independent tester (a model) in the same fix as [`reports_idle_bank`](reports-idle-bank.md). The first call exits with 1, the retry succeeds, and `site run --once` exits with 0 with the bank at 0 kW.

**Cause.** The retry gets idle setpoints. Only a catch-up revision restores them, and a single run makes none.

**Left to try.** Decide once more if the site is behind its plan after a success. That changes every single run that is behind, so it needs a tester. The earlier behavior could drain a bank, which is worse.

**Test.** `test_single_run_resumes_a_bank_after_a_failed_call` is the expected failure.
