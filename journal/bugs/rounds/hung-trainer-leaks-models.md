# A hung trainer leaked one model in every round

Case: `training/hung_trainer_leaks_models`. Found by an independent tester (a model).

**Symptom.** The operator's memory grew without bound, and it logged no error.

**Cause.** Each round queued a call behind the hung one. A cancelled call stayed in the executor's queue, with
its parent model.

**Fix.** A round waits for a lock that the previous call holds until it returns, and logs an error. Nothing is
queued.

**Cost.** None. That operator contributes [only noise](../privacy/long-training-shows-in-upload-time.md) until its trainer returns or it restarts.

**Test.** `tests/rounds/simulation/test_round_liveness.py::test_no_call_is_queued_behind_a_hung_trainer`.
