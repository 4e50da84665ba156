# A copy got a second budget if the common days arrived late

Superseded by [declared privacy IDs](../../privacy-ids.md).

Case `late_file_hides_copy`, found on real processes by an independent tester (a model). [The comparison at 28 days](daily-import-confirms-copy.md) did not cover it.

- **Effect.** Before the first training, a meter's days 0 to 45 are imported, then its pulse count for days 35 to 70, then its own days 45 to 70. Both names got a budget. Filling a gap in both had the same effect.
- **Cause.** Each load's own span triggered a comparison, not the days that two loads have in common. Nothing compared imported names when they entered the ledger.
- **Failed attempt.** Reviewing imported names like forwarded ones fixed both cases. But a confirmed closed meter then excluded all three current ones in a test, and a confirmation from 0.3.0 was lost.
- **Fix.** The round that enters imported names in the ledger compares them, and makes only shifted and pulse copies unconfirmed. It confirms no name. Rounds in which the ledger accepts no entry compare nothing.
- **Cost.** With 2,500 generated meters of 70 days, the first round took 14.6 s instead of 1.1 s, and the second 0.2 s as before (one run each). The trainer loses that time, and the upload can be late.
  The import does not report such a name, but `data list` shows it after that round.
- **Limits.** Common days that arrive after both ledger entries change nothing. This comparison omits a name with `data confirm` that has no entry yet, and one that fails the other comparisons.
- **Tests.** `test_copy_whose_common_days_arrive_late_gets_no_second_budget` and `test_only_the_round_that_registers_imported_names_compares_them` in `tests/learning/test_repeated_imports.py`
