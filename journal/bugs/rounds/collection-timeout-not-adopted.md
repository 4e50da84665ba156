# A lower collection timeout aborted every round

Case: `training/collection_timeout_not_adopted`. Found by an independent tester (a model).

**Symptom.** Rounds had no contribution until the operators restarted.

**Cause.** An operator computed its fixed wait once, at its start.

**Fix.** It computes the wait from every manifest that it adopts, for the following rounds.

**Cost.** None. The round that is open during the change can still abort.

**Test.** `tests/rounds/simulation/test_round_liveness.py::test_operators_adopt_a_shorter_collection_timeout`.
