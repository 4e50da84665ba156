# An operator that biases its updates is not identified (given up)

The rest of KT13, found by a review of the journal and documents (a model). Its rounds publish, and none names a faulty operator.

- **Cause.** The search for a faulty operator needs a round that fails. A bias within the norm bound fails none.
- **Why no fix is possible.** If operator A adds a vector to its update, or operator B adds it instead, every sum that includes both is the same, and the ciphertexts are indistinguishable. Comparing sums without
  each of them would estimate one operator's mean gradient, which the protocol must hide, and an honest operator with unusual loads can have that mean too. [Recovery](../../model-recovery.md) restores the model.
- **Test.** `tests/rounds/simulation/test_faulty_operators.py::test_operator_that_biases_every_update_is_named`, an expected failure.
