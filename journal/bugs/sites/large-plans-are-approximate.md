# Jobs of a large plan lost the partial intervals of their windows

Superseded by [job-admission.md](../../job-admission.md): admission is exact.

KT34, found by a review of the journal and documents (a model). Among 1,000 jobs with distinct times, one could use only 95 of its 96 intervals.

- **Cause:** Splits of intervals are limited to 30,000 variables, and a job could use only the periods that it spanned.
- **Fix:** A job may use its part of a period. In such a period the power cap bounds the sum of the jobs' peak powers, and the solution is split at their windows afterwards. Capping only the means would admit jobs that cannot finish.
- **Cost and limits:** Beyond the limit, two jobs in disjoint parts of one period count against the cap as if they overlapped. Two plans of 1,000 jobs took 8.9 and 1.4 CPU seconds instead of 13.3 and 1.5 (one run, loaded machine), and had about 820 and 1,060 periods instead of 350, so there are more setpoints.
- **Test:** `tests/learning/test_large_plans.py`.
- **Open:** Beyond the limit, a job that fits can therefore be refused. The limit bounds the time of a plan, which already takes most of the 15 s lead, so no exact program was tried. Expected failure: `test_consecutive_jobs_beyond_the_split_limit_all_fit`. A battery's [forgone income at negative prices](../../planner.md) breaks no limit or promise, and is unchanged.
