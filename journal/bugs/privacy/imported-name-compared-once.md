# An imported name was compared only in its first import

Superseded by [declared privacy IDs](../../privacy-ids.md).

An independent tester (a model) found two cases on real processes.

| Case | Effect |
| --- | --- |
| `short_first_import_second_budget` | A renamed meter whose first file covered no UTC day was never compared, and got a second budget. Release 0.3.0 has this bug |
| `first_daily_file_excludes_fleet` | After a first file of one day, 159 of 236 meters stayed unconfirmed, however many days followed |

- **Cause.** The import that added a name decided for good, from the readings that it had.
- **Fix.** A name is compared again in the import that makes it long enough to train. The new table `indistinct` lists the names that only a comparison has excluded, and such an import before
  the first training reviews them. Removing a load empties that table, because it may be the one that they could not be told from.
- **Cost.** Such an import takes longer while names are unconfirmed. After the first training they still need `data confirm`.
- **Regressions.** [A second budget and slow posts](daily-import-confirms-copy.md), both fixed, and [a revoked confirmation](upgrade-revokes-confirmation.md).
- **Limits.** A name that 0.3.0 has already let grow is not compared again.
- **Tests.** `tests/learning/test_repeated_imports.py`
