# Restarted operators accepted an older model as the latest

KT15, recorded in the [security review](../../security-review.md). Dishonest aggregators could undo training whenever operators restarted.

- **Cause.** An operator never goes back to an older model, but knew the latest only in memory.
- **Fix.** From cluster version 5 it starts from the model on its disk. Under version 4 it [votes for that model](unactivated-recovery-strands-model.md).
- **Cost.** If a forced recovery loses a publication that at most 4 operators saw, a restart no longer takes them back. docs/rounds.md has the step.
- **Test.** `tests/rounds/simulation/test_model_recovery.py::test_restarted_operators_refuse_an_older_model`
- **Given up.** Aggregators can still present a certified model whose round they report as aborted. They can send every operator the bytes of an honest publication, which it must accept, and answer only `round list` differently. No check by operators can separate the two executions, and another round of signatures only moves the lie after that round. The model is still the certified sum of at least 10 updates. Expected failure: `tests/rounds/simulation/test_open_bugs.py::test_operators_refuse_the_model_of_a_round_that_is_reported_as_aborted`.
