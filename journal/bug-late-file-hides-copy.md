# A copy gets a second budget if the common days arrive late

Open. Case `late_file_hides_copy`, found on real processes by an independent tester (a model). [The comparison at 28 days](bug-daily-import-confirms-copy.md) does not cover it.

- **Effect.** Before the first training, a meter's days 0 to 45 are imported, then its pulse count for days 35 to 70, then its own days 45 to 70. Both names get a budget. Filling a gap in both has the same effect.
- **Cause.** Each load's own span triggers a comparison, not the days that two loads have in common. Nothing compares imported names when they enter the ledger.
- **Test.** `tests/learning/test_repeated_imports.py::test_copy_whose_common_days_arrive_late_gets_no_second_budget`
