# Resumed operators aborted the next round

`resumed_operator_aborts_round`, found by an independent tester (a model). Two of 11 active operators paused for a round. The others then withheld their gradients, the two added theirs, and holders refused the sum.

- **Cause.** The gradient quorum used the latest manifest that the process had verified, however old.
- **Fix.** If the latest certified model is of a later round, the operator forgets the active count of each round kind that it missed.
- **Only considered.** Requiring the preceding round number would stop all learning in an alliance that skips round numbers.
- **Cost.** A resumed operator withholds one gradient of each missed kind, as a restarted one does. If others stop in that round and fewer than 6 gradients remain, it aborts.
- **Limits, by reading.** A missed round that was sealed and then aborted has no certificate, and is not noticed. A resumed operator also measures the next fall of the activities
  from an older round than the others. Either can still abort one round.
- **Test.** `tests/rounds/simulation/test_single_operator_data.py::test_operators_that_missed_a_round_do_not_abort_the_next`
