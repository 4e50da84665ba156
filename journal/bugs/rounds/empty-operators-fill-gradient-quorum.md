# The noise of empty operators passed for five gradients

`empty_operators_fill_gradient_quorum`, found by an independent tester (a model). Of 32 operators, 22 had no sites. When nine of the other ten paused, a sum with one gradient was decrypted in 2 of 35 trials.

- **Cause.** A sum needed six activities above 0.05, which 15% of empty operators exceed, however many there are.
- **Fix.** From cluster version 7, [the threshold follows the number of members](../../gradient-quorum.md). Under version 6, an upgraded operator that is not active declares its update as withheld, and so does not count.
- **Measured.** 166 of 750 simulated pauses before, and none after. On real processes, none of 37 in two runs was decrypted. That was before the margin for withholding; the case now finds no round with gradients to pause.
  With 14 operators of 643 sites beside 18 empty ones, which learn, 13 paused in five trials. Four sums had one gradient and 18 empty updates, and none got a partial decryption. Without the pause, six of six were published.
  Four trials could not show the old rate of 2 in 35, so the bound rests on the simulations.
- **Cost.** That alliance would miss the score in 21% of its rounds, so it withholds its gradients and no longer learns. Under version 6, an operator with fewer than about 110 sites adds no gradient.
- **Tests.** `test_empty_operators_do_not_stand_in_for_absent_ones` in `tests/learning/test_trainer_failures.py`, and
  `test_aggregators_gain_nothing_by_choosing_the_highest_counts` in `tests/learning/test_gradient_quorum.py`.
