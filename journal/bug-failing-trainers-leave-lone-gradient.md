# Trainers that started to fail left one gradient in a sum

`failing_trainers_leave_lone_gradient`, found by an independent tester (a model). The custom trainers of nine operators raised in two of every three rounds. At each onset, a sum with only the tenth's gradient was decrypted.

- **Cause.** The activity is smoothed, so key holders counted the first update after a failure as a gradient.
- **Fix.** Before it samples, an operator that may add its gradient calls its custom trainer on a synthetic site. If that fails, times out or gives zeros,
  the update is marked as withheld, and holders refuse a sum with too few gradients. While a sample blocks the trainer, the previous result applies.
- **Only considered.** Marking a failure on the real sample would reveal that a site was sampled. A test on one round's noised counts would abort healthy rounds:
  110 sites count half a standard deviation.
- **Cost.** One more call of a custom trainer in those rounds. If too many trainers start to fail, that round aborts. A trainer must accept the synthetic site.
- **Still open.** Trainers that pass the probe, and then fail or time out on the sample, count in one more sum at each onset. This includes timeouts of the default trainer.
- **Tests.** `tests/rounds/simulation/test_single_operator_data.py::test_trainers_that_start_to_fail_leave_no_single_gradient`, whose second case is an expected failure, and
  `tests/learning/test_trainer_timeout.py::test_only_a_failure_that_is_independent_of_the_sample_is_released`.
