# Training never resumed after a forced recovery of five aggregators

Case: `training/forced_recovery_strands_model`. Found by an independent tester (a model).

**Symptom.** Operators repeated "no connected aggregator has model chunk", and votes for a checkpoint did
nothing.

**Cause.** One disk has three fifths of a model. Operators stored a model only once it had stopped changing,
so their restart discarded the last whole copies. An operator voted only after it had the parent model.

**Fix.** Operators store every published model with its certificate, in two files in turn. Every 5 s they
upload those of its chunks that no aggregator has. While no copy is available, an operator with a vote trains
on that checkpoint instead, and certifies nothing but an elected checkpoint.

**Cost.** One write of the training file for each model that differs from its parent, a second such file on
disk, and one small call to each aggregator every 5 s. Older models were [added later](recovery-drops-published-models.md).

**Test.**
`tests/rounds/simulation/test_model_recovery.py::test_operators_supply_the_model_that_a_forced_recovery_lost`.
The next test there covers the votes.
