# One minimum power made an admission quadratic

Case `minimum_power_makes_admission_quadratic`, found on real processes by an independent tester (a model). A limit at a depot with 1,000 vehicles took 68 to 90 s.

- **Cause:** With any minimum power, each other job was tested by a flow of its own.
- **Fix:** One flow first tests all jobs with their stored runs. If that fails, consecutive jobs without a minimum power share a flow.
- **Cost:** If a long list alternates between both kinds and does not fit, the jobs with a minimum power are tested first, not in the list's order.
- **Test:** `tests/site/test_solver_faults.py::test_limit_repeats_many_admissions_with_few_flows`.
