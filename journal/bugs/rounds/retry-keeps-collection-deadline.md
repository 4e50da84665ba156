# `round retry` did not extend a collecting round

Case: `training/retry_keeps_collection_deadline`. Found by an independent tester (a model).

**Symptom.** The retry was accepted, and the round aborted at its first deadline.

**Cause.** `RetryRound` was ignored before the seal.

**Fix.** From cluster version 5, it restarts the collection timeout, which the end of the period then no
longer shortens.

**Cost.** A new field of the active round. Under version 4 the old rule remains.

**Test.** `tests/rounds/simulation/test_round_liveness.py::test_retry_extends_the_collection`.
