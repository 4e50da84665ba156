# Failing trainers formed the gradient quorum

Superseded by [sample-independent training](../../sample-independent-training.md).

`failing_trainers_expose_operator`, found by an independent tester (a model). The custom trainer of nine operators raised, and the tenth had the only gradient in every sum.

- **Cause.** The noised count included the sampled units for which the trainer had failed.
- **Fix.** It counts only the others. A unit still adds at most one, so the accounting is unchanged.
- **Limits.** Activities are smoothed, so trainers that start to fail later leave the quorum as stopped sites do. A trainer that returns zeros still counts.
- **Test.** `tests/rounds/simulation/test_single_operator_data.py::test_failing_trainers_do_not_form_the_quorum`
