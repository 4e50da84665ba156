# Running operators ignored enabled training (open)

Case: `training/enabled_training_not_adopted`. Found by an independent tester (a model).

**Symptom.** No key was generated until the operators restarted.

**Cause.** A node chose once between the token issuer and the operator.

**Status.** Not fixed. One attempt ended the token issuer and started the operator in the same process. On real
processes, the nodes then did not all become ready. There was no time to find out why, so it was reverted.

**Test.** `tests/rounds/test_enabled_training.py`, which is expected to fail.
