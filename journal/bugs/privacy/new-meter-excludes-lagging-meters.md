# One new meter left the meters of a slower provider unconfirmed

Superseded by [declared privacy IDs](../../privacy-ids.md).

Case `new_meter_excludes_lagging_meters`, found by an independent tester (a model). A meter with the last 5 days was accepted before 25 whose readings ended a week earlier.

- **Cause.** [The fix for closed meters](closed-meter-excludes-recent-meters.md) ranked loads that end early after those with few readings. The two cases are symmetric.
- **Fix.** If the first order excludes several names, the other is tried too, and the one that excludes fewer applies.
- **Cost.** Such an import compares its loads twice.
- **Test.** `tests/learning/test_repeated_imports.py::test_new_meter_excludes_no_meters_of_a_slower_provider`
