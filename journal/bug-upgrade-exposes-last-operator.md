# An upgrade exposed the last operator of 0.3.0

`upgrade_exposes_last_operator`, found by an independent tester (a model). Upgraded operators withheld their gradients, so that of the remaining one was alone in every sum. It was never released.

- **Cause.** [The gradient quorum](bug-operator-trains-alone.md) applied before its activation, but release 0.3.0 never withholds a gradient.
- **Fix.** Operators withhold only from cluster version 5, which they read from the signed manifest.
- **Only considered.** Refusing such sums at version 4 aborts every round until the last operator upgrades. A header does not show its sender's release.
- **Cost.** Until the activation, an operator that trains alone is exposed as in 0.3.0. That case of the test is an expected failure.
- **Test.** `tests/rounds/simulation/test_single_operator_data.py::test_upgraded_operators_cover_one_that_never_withholds`
