# A rolling restart stopped the daily learning for days

`restart_stops_daily_learning`, found by an independent tester (a model). After all operators had restarted, they withheld their gradients in the next two or three daily rounds, which were charged.

- **Cause.** An operator's activity for each kind of round, and what it knew of the quorum, were only in memory. An activity rises by a tenth of its final value in each round of its kind.
- **Fix.** They are stored in `privacy/activity.json` and `privacy/quorum.json`. These are noised outputs, so that spends no budget. [The bound](../../gradient-quorum.md) does not rest on them, so
  an old file is harmless, and an unusable one is logged and rebuilt.
- **Also.** Noticing a missed round took one loop iteration for each skipped round number. It now takes six.
- **Cost.** Two small synced writes in each round. Release 0.5.0 stored nothing, so the upgrade itself loses two or three daily rounds once more.
- **Tests.** `tests/learning/test_trainer_timeout.py::test_restart_keeps_the_activity_of_each_round_kind` and `tests/rounds/simulation/test_single_operator_data.py::test_operators_store_the_quorum`.
