# A departure just after a key generation stopped training

Case: `training/departure_voids_key_epoch`. Found by an independent tester (a model).

**Symptom.** Every round aborted. Operators erased the epoch's certificate, and then refused it with "9 valid
signatures".

**Cause.** The signatures were counted as of the epoch's first round, which follows the round of the signing.
The relay answered only with that certificate until an operator accepted it, so no new attempt began.

**Fix.** An epoch is verified as of the round before its first, by the [new rule for former
members](late-manifest-voids-models.md). If operators would still refuse it, the relay no longer sends it,
and generates the next key. Aggregators do not apply departures to an epoch that is already committed.

**Cost.** None beyond that rule's.

**Test.**
`tests/rounds/simulation/test_model_recovery.py::test_late_departure_keeps_the_key_and_the_models_valid`. The
next test there covers the relay.
