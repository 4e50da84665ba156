# Trainers that returned only NaN stayed active

Superseded by [sample-independent training](../../sample-independent-training.md).

`nonfinite_trainers_leave_lone_gradient`, found by an independent tester (a model). Nine operators' trainers overflowed float16, and every sum had only the tenth's gradient.

- **Cause.** Non-finite examples were skipped, but their sites were counted.
- **Fix.** With privacy noise, an example's zero or non-finite gradient is [a failure](../rounds/failing-trainers-leave-lone-gradient.md): the site is not counted, and the default trainer computes it.
- **Cost.** Such a sample is computed again, one site at a time.
- **Zeros in a batch.** A trainer with `clipping = "trainer"` that returned zeros still counted. Treating a zero batch as a failure would let one more site change all the others' terms, which
  breaks the sensitivity bound. With privacy noise it is now called for each site, instead of for 16. A trainer with a high cost for each call can therefore time out, and is then replaced and not counted. Blocks [keep their batches](block-trainer-times-out.md).
- **Tests.** `test_default_trainer_replaces_a_failed_one` and `test_trainer_that_returns_zeros_counts_no_site` in `tests/learning/test_trainer_failures.py`.
