# The first slow apply_command made an admitted job late

The remainder of [an independent tester's (a model's) case](slow-apply-makes-admitted-job-late.md). A job with 20 s to spare was reported as admitted, and its call took 45 s.

- **Cause:** The admission was reported before the duration of the call was known.
- **Rejected:** Allowing for the whole timeout refuses short jobs that a fast command completes.
- **Fix:** If the plan cannot absorb a delay, the admission of a new or changed job is provisional until the first call that runs it ends. After a late call of over 5 s it is repeated, as if that duration had been known. The API lists the jobs only then.
- **Cost and limits:** Such a response waits for the call, or its first failure. A library caller must read `list_jobs` after the call. A job whose admission has been reported can still be late if later revisions are slow.
- **Test:** `tests/site/test_daemon_faults.py::test_first_slow_command_makes_no_job_late`, and the two tests after it.
