# Rounds abort while different operators miss consecutive rounds (open)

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
- **Fix.** None was tried: a new protocol rule needs a simulation and an independent test, and no time was left for those.
- **Options (only considered).**
  - The log keeps the signed headers of the last sealed round. A returning operator verifies and records them before it trains.
  - The log only reports whether that round permits gradients. The flag can be unsigned, since the privacy bound does not rest on withholding.
  - Neither helps a restarted operator, which has no sample in its first round. A rolling restart would still need a round with all operators between its batches.
- **Test.** `tests/learning/test_alternating_absences_bug.py`, an expected failure. Its control keeps the same four operators absent.
