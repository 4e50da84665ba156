# A confirmation made with 0.3.0 can be revoked after the upgrade

Superseded by [declared privacy IDs](../../privacy-ids.md).

Open. Case `upgrade_revokes_confirmation`, found by an independent tester (a model). It is a regression of [the repeated comparison](imported-name-compared-once.md).

- **Effect.** A meter with under 28 days at the upgrade can become unconfirmed as it grows. The import reports it, and a second `data confirm` lasts.
- **Cause.** Release 0.3.0 has no table `confirmed`. A name that it confirmed is stored exactly like one that it never compared because the first file had part of a day.
- **Why it stays.** Exempting such names would give the second kind a second budget, which is worse. No fix was attempted.
  [The comparison at 28 days](daily-import-confirms-copy.md) widened the range from 8 days.
- **Fixed part.** `data rename` also dropped a confirmation, and now keeps it.
- **Test.** `tests/learning/test_repeated_imports.py::test_confirmation_lasts_as_the_meter_grows`
