# A confirmed closed meter makes current meters unconfirmed at 28 days

Open. Case `confirmed_meter_excludes_fleet_at_28_days`, found by an independent tester (a model). It is an unreleased regression of [the comparison at 28 days](bug-daily-import-confirms-copy.md).

- **Effect.** 20 meters have 14 days. A closed meter's history is imported and confirmed. With 21 more days, all 20 become unconfirmed.
- **Cause.** The grown names are compared with every accepted one, including the meter that the administrator has declared to be another.
- **Test.** `tests/learning/test_repeated_imports.py::test_confirmed_closed_meter_excludes_no_meter_that_was_stored_before_it`
