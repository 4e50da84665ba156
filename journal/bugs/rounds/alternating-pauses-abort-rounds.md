# Rounds abort while different operators miss consecutive rounds

`alternating_pauses_abort_rounds`, found by an independent tester (a model). It is a regression from release 0.5.0 under cluster version 7, and affects only availability.

Of 14 operators of 643 sites, four miss one round and four others miss the next. On real processes, 1 of 12 such rounds learned, 6 were refused and aborted, and 5 published an unchanged model.
With the same four paused throughout, all 12 learned. Under 0.5.0, 11 of the alternating rounds learned, and one aborted on a signature timeout under CPU contention.

The tester also simulated 1,000 rounds of each history with `simulate_rounds` of `benchmarks/trainer_failures.py`. Absences start after 21 rounds, and no two consecutive rounds aborted.

| Absent in each round | Aborted | Learned | 0.5.0: aborted | 0.5.0: learned |
| --- | --- | --- | --- | --- |
| Two alternating groups of four | 107 | 20 | 0 | 995 |
| A random four | 66 | 92 | 12 | 986 |
| A random three | 50 | 561 | 1 | 996 |
| A random two | 9 | 980 | 1 | 996 |
| The next four of a rolling restart, which repeats every 40 rounds | 26 | 918 | 0 | 894 |

- **Cause.** `GradientQuorum.discard_outdated_counts` makes an operator that missed a manifest [withhold its gradient](../../gradient-quorum.md#withholding). So does its first round after a start.
  With four others absent, six gradients remain. They score at most 24, and 14 members need 25. The next round is noise with a passing score, so gradients resume and are refused again,
  until `ScoreHistory` loses its margin and learning stops.
- **Why the benchmark missed it.** Its `missed rounds` pattern has two operators absent on average, and mostly replaces one at a time.
- **Fix.** The log keeps the latest manifest of each kind of round, and hands it to the next round of that kind as `previous_headers`. An operator verifies the signatures and records it before it trains,
  so it decides as the others do. A manifest that is older than the recorded one has no effect. This replaces `last_sealed_round`.
- **Options (only considered).**
  - An unsigned flag from the log. Aggregators could then switch gradients on in an alliance that is too small, where withholding protects two to five operators.
  - Only the last sealed round, of any kind. An operator that is down for ten minutes around a daily round would still withhold on the next day.
- **Result.** The tester's case learned in 12 of 12 rounds on real processes. Its simulation now gives, as aborted and learned rounds: 6 and 986 for alternating fours, 6 and 986 for a random four,
  2 and 994 for three, and 0 and 998 for two. With `marginal --rounds 4000`, the worst alliance with missed rounds aborts 1.45% instead of 2.2%.
- **What remains.** A restarted operator has no sample in its first round, so the rolling restart in fours still aborts 26 rounds, and learns in 918.
- **Cost.** Until its seal, the active round carries one more manifest. Each operator verifies its signatures once in each round, and snapshots hold up to three.
- **Tests.** `tests/learning/test_alternating_absences.py`, and `test_rounds_learn_while_different_operators_miss_each_round` in the round simulator.
