# Large plans are slow and approximate

KT34, found by a review of the journal and documents (a model). It is open, and no fix was built. Among 1,000 jobs with distinct times, one could use only 95 of its 96 intervals. The 5.8 to 10.4 CPU seconds for such a plan were not measured again.

- **Cause.** Splits of intervals are limited to 30,000 variables, to bound the solver's time.
- **What a fix needs.** A formulation whose size does not grow with jobs times splits. A higher limit would delay plans beyond their lead of 15 s.
- **Until then.** A job loses the partial intervals at the ends of its window. The plan gives it no power outside the window.
- **Test.** `tests/learning/test_open_planner_bugs.py::test_each_of_many_jobs_can_use_its_whole_window`, an expected failure.
