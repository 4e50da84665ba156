# One block with NaN could time out a custom trainer

Superseded by [sample-independent training](../../sample-independent-training.md).

Case `nonfinite_block_times_out_trainer`, found by an independent tester (a model). With `unit = "block"`, the update counted no site after 1,280 calls.

- **Cause.** A failed batch repeated every block singly, each with a synthetic call.
- **Fix.** A self-clipping trainer repeats a failed batch of n blocks in groups of √n, and only a failed group singly. Each block's term is the same as before.
- **Measured.** Of 640 blocks, one with NaN now takes 104 calls and ten take 554, instead of 1,282.
- **Cost.** If every group fails, there are 1,334 calls with 2,459 examples, instead of 1,282 with 1,793. So NaN for many blocks can still time out a slow trainer.
- **Only considered.** Halving needs fewer calls for one block, but computes all blocks about ten times if many fail.
- **Also fixed.** The synthetic call passed `clip_norm=1.0`, and the others 0.954. Its result was discarded, but a function that refused the other value got single blocks. All calls now pass one value.
- **Tests.** `test_one_nonfinite_block_costs_fewer_calls_than_there_are_blocks` and `test_synthetic_block_has_the_clip_norm_of_the_sampled_ones` in `tests/learning/test_trainer_batches.py`
