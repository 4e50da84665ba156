# A feasible job missed its admission

Superseded by [job-admission.md](../../job-admission.md): admission is exact.

KT33, recorded in `planner.md`. Behind more than three conflicting jobs, it ran without the deadline guarantee.

- **Cause.** Each pass refuses one job for certain, and there were four passes.
- **Fix.** The passes have a budget of 3,600 jobs in all, which is exact for up to 60 jobs. At a larger site, each admission continues with the jobs that the previous ones did not reach.
- **Cost and limits.** An overloaded site makes up to 60 solver calls in each plan instead of 4. With over 60 jobs, a feasible one may be admitted only by a later plan.
- **Test.** `tests/site/test_admission.py::test_feasible_job_is_admitted_behind_many_conflicting_ones`
- **Given up.** An exact admission in one plan needs a solver call for each refused job. [Bisection](../../planner.md) took 117 s, against a lead of 15 s. Expected failure: `test_first_plan_admits_a_feasible_job_behind_90_conflicting_ones`.
