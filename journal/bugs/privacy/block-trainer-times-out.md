# A self-clipping trainer was called once for each block

Superseded by [sample-independent training](../../sample-independent-training.md).

A lead of an independent tester (a model), who measured a vectorized trainer as 30 times slower with `unit = "block"`. It was never released.

- **Cause.** [The test for zero gradients](nonfinite-trainers-leave-lone-gradient.md) replaced each call for 512 blocks with 512 calls.
- **Fix.** The trainer gets batches if it returns a gradient for one fixed synthetic block, and single blocks otherwise. The choice depends on no reading, so the sensitivity bound holds. NaN still fails only its own block. A batch above its norm bound is computed again and rescaled, block by block.
- **Cost.** One more call with one window for each batch.
- **Open.** A trainer that returns zeros for the sampled blocks but not for the synthetic one is counted, as in 0.3.0. Single calls showed that, and caused this bug. Failing a zero batch would let one block change the others' terms.
- **Tests.** `tests/learning/test_trainer_batches.py`. Its `test_zeros_for_sampled_blocks_only_count_no_block` is an expected failure.
