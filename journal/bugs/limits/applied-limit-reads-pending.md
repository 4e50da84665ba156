# An applied limit read `pending` beside a later cap

Found by an independent tester (a model) as `applied_limit_reads_pending`. A client that repeats until `applied` waited for shifts that nothing revokes.

- **Cause.** A repetition counted every interval that exceeded both it and the present limit.
- **Fix.** A limit that starts an excess records that, and no earlier limit is pending there. See [the definition](../../excess-definition.md).
- **Wrong guess.** Counting only the steps with the change's own ID. A curtailment that a routine schedule has overwritten would then read `applied` while its load still runs.
- **Cost.** One step for each range in which an excess starts. It needs cluster version 7.
- **Test.** `tests/reservations/test_excess_model.py::test_every_user_of_the_excess_agrees_with_the_model`
