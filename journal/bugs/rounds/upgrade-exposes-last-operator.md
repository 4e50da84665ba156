# An upgrade exposed the last operator of 0.3.0

`upgrade_exposes_last_operator`, found by an independent tester (a model). Upgraded operators withheld their gradients, so that of the remaining one was alone in every sum. It was never released.

- **Cause.** [The gradient quorum](operator-trains-alone.md) applied before its activation, but release 0.3.0 never withholds a gradient.
- **Fix.** Operators withhold only from cluster version 5, which they read from the signed manifest.
- **Only considered.** Refusing such sums at version 4 aborts every round until the last operator upgrades. A header does not show its sender's release.
- **Cost.** Until the activation, an operator that trains alone is exposed as in 0.3.0. That case of the test is an expected failure.
- **Test.** `tests/rounds/simulation/test_single_operator_data.py::test_upgraded_operators_cover_one_that_never_withholds`

## Protection before the activation: given up

- **Failed attempt.** At version 4, an operator withheld its gradient unless it had seen two active operators. The expected failure passed. But the sums of an alliance with one
  operator of 0.3.0 had 0, 1, 9 and 9 gradients, where they had had 0, 9, 9 and 9.
- **Why.** When it uploads, an operator cannot tell idle peers from one that runs 0.3.0, or has rolled back to it, and starts to train in this round. The first case needs its gradient withheld, and the second needs it added.
- **Only considered.** Operators could mark their release in the activity's low bits, store that all have upgraded, and abort a round after a rollback. That helps only where `member activate` already can.
