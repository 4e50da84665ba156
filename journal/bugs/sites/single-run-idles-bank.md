# One failed call idles a bank for the interval of a single run

Case `single_run_idles_bank`, found by an independent tester (a model) in the same fix as [`reports_idle_bank`](reports-idle-bank.md). The first call exits with 1, the retry succeeds, and `site run --once` exits with 0 with the bank at 0 kW.

**Cause.** The retry gets idle setpoints. Only a catch-up revision restores them, and a single run makes none.

**Fix.** A single run whose bank is behind its plan after a confirmed call decides the interval again, and reports only its last decision.

**Failed attempt.** A revision after the decision. A tester found that the command had then printed 0 kW for a bank that discharged 2,000 kW (`single_run_prints_superseded_power`), and that a second failure left it idle.
The next version looked after 15 s, so a slower call still idled the bank (`single_run_with_slow_call_idles_bank`). A bank's single run now waits for the call first, and prints the setpoint that it has then.

**Cost.** More calls of `apply_command` in such a run.

**Test.** `test_single_run_resumes_a_bank_after_a_failed_call`, and the test before it.
