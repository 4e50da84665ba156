# An admitted job finished late when every apply_command became slow

Case `connectors8/changed_job_ignores_call_duration`, found on real processes by an independent tester (a model). A job was changed to 15 kWh in 140 s as calls began to take 40 s. It stayed admitted and got 13.4 kWh.

- **Cause:** The repeated admission of a changed job counted the late call, but not the call that makes up for it. That call's plan also began at once, so it was late too, and a new job with ample power fell short as well.
- **Failed attempt:** Treating a changed job as a new one refused a job that a single slow call leaves time for. It ignored the energy that the job gets during the second call.
- **Fix:** After a late call, the present setpoints stay for that delay plus 5 s. The admission of a new or changed job, and the next plan, both start then. The plan starts at once if the jobs have changed again, or if an admitted one could not finish.
- **Result:** On real processes with calls of 40 s, the job above is not admitted. Two jobs of 8 kWh in 160 s got 7.96 and 7.99 kWh instead of 7.60 and 7.67. The rest is less than one second of their power, and the accounts are in whole seconds. In 90 random cases in simulated time, an admitted job fell short in 44 before, and in none after.
- **Cost and limits:** In 3 of those cases, a job that one slow call had left time for is now refused. A job can still be late if a call after its reported admission takes over 5 s longer than the one that was measured, which no daemon can foresee.
- **Test:** `tests/site/test_daemon_faults.py::test_changed_job_is_not_admitted_if_repeated_slow_calls_make_it_late` and `test_admitted_job_finishes_whether_or_not_the_calls_stay_slow`.
