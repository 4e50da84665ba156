# The quorum formed again after the other operators' sites had stopped

`stale_activity_exposes_gradient`, found by an independent tester (a model). Ten rounds after 13 operators' first day had ended, a sum with only the last one's gradient was decrypted.

- **Cause.** Activities stay high for up to 17 rounds after a stop. A detected stop was forgotten after one round, and the test of the counts weakened as their prediction decayed.
  The same test also missed the first round of a stop, in 22% of such rounds with 10 operators of 200 sites.
- **Fix.** From cluster version 7, [the sum's own counts decide](../../gradient-quorum.md), against a threshold that no history changes. A round that fails aborts,
  and the next one has no gradients. Under version 6, upgraded operators end the quorum through their activities.
- **Only considered.** Keeping a detected stop in force would have been a third patch, and left the first round.
- **Wrong guess.** I expected the sum of the counts without the largest to suffice. Aggregators that choose the manifest beat it.
- **Cost.** Small or very unequal alliances learn in fewer rounds, or in none.
- **Tests.** `tests/learning/test_trainer_failures.py`, which has the test of 10 operators of 200 sites again, and
  `tests/rounds/simulation/test_single_operator_data.py::test_sum_with_one_gradient_aborts_its_round`.
