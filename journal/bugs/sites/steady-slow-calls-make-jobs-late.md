# Admitted jobs fall short when every apply_command takes 25 s (partly fixed)

The open case is fixed. A decision confirmed an admission by the spare time of its own plan, which starts at the next interval. An admission now stays provisional while the job has unapplied load before that start (`tests/site/test_daemon_faults.py::test_job_posted_during_the_first_slow_call_is_refused_or_finishes`).

Case `site16/steady_slow_calls_make_admitted_jobs_late`, found on real processes by an independent tester (a model). Depots got a new job, a later deadline or new prices every 3 to 30 s, and every call took 25 s. 12 of 52 jobs that stayed admitted lacked 3 to 12 s of their power. With calls of up to 15 s, none of 93 lacked over 3 s.

- **Cause:** `Site.revise_setpoints` deferred a plan's start only after a provisional admission's call. Every other revision planned from the present and spread the rest evenly until the deadline, so the next slow call left a new shortfall.
- **Fix:** Once a call has taken over 5 s, a revision keeps the present setpoints for twice that duration, without those of withdrawn jobs. Its plan and the admission of new jobs start then. It still plans from the present if the setpoints exceed a job's new limits, or if an admitted job could not finish.
- **Result in simulated time:** In 60 random cases, 29 of 183 admitted jobs lacked over 3 s before, and none of 193 lacked over 0.1 s after. A first version left 4 short by up to 2.4 s, because its test of the admitted jobs had no tolerance for the solver's rounding.
- **Result on real processes:** One run each of 330 s with 20 depots, on overloaded cores. Before, 8 of 33 admitted jobs lacked 3.4 to 15.9 s. After, 3 of 23 lacked 3.6, 9.0 and 26.6 s. The runs had the same seeds, but began at different times within an interval.
- **Still open:** Each of those 3 was its depot's first job, was posted within 50 s of the run's start, and was due at the end of that interval. `tests/site/test_open_bugs.py::test_job_posted_during_the_first_slow_call_is_refused_or_finishes`, an expected failure, has that timing: the job stays admitted with 6.6 of 11 kWh, with and without the fix. From the code, the next interval's decision ends the provisional admission in `_confirm_robust_admissions` before the job's call returns, because that interval's plan can absorb a delay. No fix was tried.
- **Cost:** For about a day after one slow call, new prices and jobs take effect twice its duration later. In the simulated cases, the jobs got 843 of 899 kWh instead of 833.
- **A second tester's finds:** In four campaigns on each commit, 3 of 212 admitted jobs lacked over 3 s, against 26 of 211 before. After one call of 30 s, a job that is not admitted and is due in 55 s gets no energy, which `missed_kwh` reports. A restart with a lower `power_cap_kw` kept the old setpoint for up to 4 s longer (`lowered_cap_is_deferred`); the cap is now one of the limits that end a deferral (`test_setpoints_above_a_lowered_cap_are_not_kept`).
- **Test:** `tests/site/test_daemon_faults.py::test_admitted_job_finishes_after_a_revision_with_steady_slow_calls` and `test_steady_slow_calls_do_not_defer_a_withdrawal_or_a_lower_limit`.
