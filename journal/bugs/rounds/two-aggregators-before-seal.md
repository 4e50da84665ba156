# Two stopped aggregators aborted the round

Case: `training/two_aggregators_before_seal`. Found by an independent tester (a model).

**Symptom.** The round aborted at its deadline, although every contributor still had its upload.

**Cause.** An operator never uploaded again after its admission.

**Fix.** Until the round ends, an operator replaces missing copies whenever its connected aggregators change.

**Cost.** The ciphertext stays in the operator's memory until the round ends.

**Test.**
`tests/rounds/simulation/test_round_liveness.py::test_operators_replace_the_copies_of_two_stopped_aggregators`.
