# Posted or imported readings did not revise the plan

`sites/posted_readings_do_not_revise_plan`, found by an independent tester (a model). A depot kept charging at 600 kW above its subscription.

- **Cause.** Only prices and jobs from the API requested a plan.
- **Fix.** After a post, and when the history's file changes, the daemon compares a digest of the series that the plan uses, and plans again if it differs.
- **Cost and limits.** One more read of the history for each change. Readings cause no plan at a site whose tariff ignores them.
- **Test.** `tests/site/test_daemon_faults.py::test_imported_readings_revise_the_plan`
