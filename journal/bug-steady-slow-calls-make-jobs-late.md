# Admitted jobs fall short when every apply_command takes 25 s (open)

Case `site16/steady_slow_calls_make_admitted_jobs_late`, found on real processes by an independent tester (a model). Depots got a new job, a later deadline or new prices every 3 to 30 s, and every call took 25 s. 12 of 52 jobs that stayed admitted lacked 3 to 12 s of their power. With calls of up to 15 s, none of 93 lacked over 3 s.

- **Cause:** `Site.revise_setpoints` defers a plan's start only after a provisional admission's call. Every other revision plans from the present and spreads the rest evenly until the deadline, so the next slow call leaves a new shortfall.
- **Test:** `tests/site/test_open_bugs.py::test_admitted_job_finishes_after_a_revision_with_steady_slow_calls` is an expected failure.
