# A closed meter left recent ones unconfirmed

Superseded by [declared privacy IDs](../../privacy-ids.md).

Case `closed_meter_excludes_recent_meters`, found by an independent tester (a model). It was never released.

- **Cause.** Candidates were ranked by their number of comparisons before their end.
- **Fix.** Those that ended over a day before the median come last.
- **Cost and limits.** It does not help if most meters of the import are closed. It let [a new meter exclude lagging ones](new-meter-excludes-lagging-meters.md).
- **Test.** `tests/learning/test_distinct_meters.py::test_closed_meter_excludes_no_recent_one`
