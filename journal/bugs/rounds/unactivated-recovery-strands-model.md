# Before activation, a restart did not resume training after a forced recovery

`tools/unactivated_recovery_strands_model`, found by an independent tester (a model). The recovered log named a model that had lost chunks, and every round aborted although all operators stored a newer one.

- **Cause.** Only cluster version 5 has a command that records a lost publication.
- **Fix.** Under version 4, an operator whose stored model is newer than the log's votes for it as for a checkpoint. Ten votes publish it again.
- **Cost.** That round takes no step. Running operators still need the restart.
- **Test.** `tests/rounds/simulation/test_model_recovery.py::test_restarted_operators_republish_the_lost_model_before_activation`
