# A confirmed closed meter makes current meters unconfirmed at 28 days

Superseded by [declared privacy IDs](../../privacy-ids.md).

Open. Case `confirmed_meter_excludes_fleet_at_28_days`, found by an independent tester (a model). It is an unreleased regression of [the comparison at 28 days](daily-import-confirms-copy.md).

- **Effect.** 20 meters have 14 days. A closed meter's history is imported and confirmed. With 21 more days, all 20 become unconfirmed.
- **Cause.** The grown names are compared with every accepted one, including the meter that the administrator has declared to be another.
- **Attempt.** An excluded name that was accepted with over 8 days was compared once more, without the confirmed meters that end before it begins. The test passed, but this sequence then gave one meter two budgets instead of one:
  import 10 hours under its old name and confirm it, import the next 14 days under a new name, import the old name's history, and let the new name pass 28 days. The attempt was undone.
- **Why it stays.** A confirmation covers only the names that were stored at that time. The store does not record which those were, because each write replaces a load's row, so a safe fix needs a format change.
  The import lists the excluded names, and `data confirm` settles them.
- **Test.** `tests/learning/test_repeated_imports.py::test_confirmed_closed_meter_excludes_no_meter_that_was_stored_before_it`
