# Ten restore votes aborted every round of 16 operators

`restore_needs_more_than_ten`, found by an independent tester (a model). Ten founders voted for a checkpoint that six later members lacked.

- **Cause.** Ten votes elect a checkpoint, but a quorum of 11 or more must endorse its model, and only those with the file could.
- **Fix.** From cluster version 7, a member without the file endorses the model that ten others have. It records that as its one choice of the round, so the model stays unique.
- **Only considered.** Electing with a quorum of votes, which the founders could never have collected.
- **What remains.** If every copy of the latest model is lost, only voters take part, so a quorum must vote. Everyone can vote for the untrained model.
- **Test.** `tests/rounds/simulation/test_committee_rounds.py::test_ten_voters_restore_a_checkpoint_that_the_others_lack`
