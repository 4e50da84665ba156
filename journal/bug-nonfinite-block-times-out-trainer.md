# One block with NaN can time out a custom trainer (open)

Case `nonfinite_block_times_out_trainer`, found by an independent tester (a model). After 1,280 calls the update counted no site.

- **Cause.** A failed batch repeats every block singly, each with a synthetic call.
- **Fix.** Not attempted, for lack of time. Halving the failed batch would bound the calls.
- **Cost and limits.** It needs `unit = "block"`.
- **Test.** `tests/learning/test_trainer_batches.py::test_one_nonfinite_block_costs_fewer_calls_than_there_are_blocks`
