# A gradient on a checkpoint could enter an ordinary sum

A lead of an independent tester (a model), reproduced in the simulator. It was never released.

- **Cause.** An operator with a pending vote trains on its checkpoint while it cannot download the parent. If the vote failed, the other holders applied that gradient to the parent.
- **Fix.** From cluster version 5 such an update is only noise, and its activity says so.
- **Limits.** The gradient stays where holders cannot check what the sum hides: under version 4, and with trainers that add no noise.
- **Test.** `tests/rounds/simulation/test_single_operator_data.py::test_gradient_on_a_checkpoint_stays_out_of_an_ordinary_sum`
