# Long training showed in the upload's time

Superseded by [sample-independent training](../../sample-independent-training.md).

`training/long_training_shows_in_upload_time` and KT1, found by an independent tester (a model). A round with a sampled site was sealed after 2.5 s, and one without after 0.9 s.

- **Cause.** After an overrun the upload waited for the next multiple of the wait.
- **Fix.** The trainer gets three quarters of the wait. After that, and while its call still runs, the operator sends the update of an empty sample at the usual time.
- **Why not the earlier objection.** One more site can now remove the others' gradients, which [breaks the sensitivity bound](../../update-release.md#training-that-outlasts-the-wait).
  But that reveals at most whether the trainer overran, and under noise, where the time showed it exactly. Among 14 operators a late upload also missed the seal.
- **Considered.** Waiting as long as the slowest round so far would exclude an operator after one pause. Padding the sample to its noised count needs 1,700 gradients at
  `noise_multiplier = 100`. Keeping the count of a dropped sample would let slow operators form the gradient quorum of a fast one.
- **Cost.** A trainer that needs more than 22.5 s contributes no gradient.
- **What remains.** That noised hint. Reading and encryption have no timeout. Nor has the default trainer under a wait below 3 s, because the demonstration would not learn.
- **Test.** `tests/learning/test_trainer_timeout.py`
