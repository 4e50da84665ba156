# One corrupt sum suspended an honest operator

KT14, found by a review of the journal and documents (a model). After one failed sum, the search named an arbitrary operator and left it out of 12 rounds.

- **Cause.** Each later publication counted as evidence against the operators that were left out, although the fault had ended.
- **Fix.** If only one sum has failed, the last suspect contributes once more, and is named only if that sum fails too. It needs cluster version 5.
- **Cost and limits.** A steady fault can abort one more round, and is still named by the sixth. A fault that ends after two failures can still name the wrong operator: the outcomes are the same as with a steady fault of that one, and no single contribution can be checked.
- **Test.** `tests/rounds/simulation/test_faulty_operators.py::test_single_failure_blames_no_operator`. `test_two_failures_blame_no_other_operator` is an expected failure.
