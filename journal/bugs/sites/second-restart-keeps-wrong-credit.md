# A wrong clock and a second restart credited energy that never ran

Case `second_restart_keeps_wrong_credit`, found on real processes by an independent tester (a model). A job was credited 80.0 kWh of at most 46.7.

- **Cause:** What a start with an unconfirmed clock had credited was saved, but the data for its correction was only in memory.
- **Fix:** The state has the downtime and credit of the last eight unconfirmed starts. When the time steps back, the site revokes the credit of the latest start whose downtime covers the step.
- **Only considered:** Settling nothing before two clocks agree. A site that reaches no other clock could then never plan. Revoking at every later start would give each `--once` run of such a site its energy twice.
- **Limit:** If the second restart comes later than the wrong clock was ahead, no step shows, and the credit stays.
- **Cost:** The actual downtime is unknown, so none of it counts, and the job may get up to two intervals too much.
- **Test:** `tests/site/test_unknown_outcomes.py::test_second_restart_revokes_the_credit_of_a_wrong_clock`.
