# A late departure of a signer without an update voids a model

`leaver_without_update_voids_model`, found by an independent tester (a model). It is open. A published model with exactly ten signatures stops verifying.

- **Cause.** A former member's signature counts after its departure round [only if it contributed](bug-former-member-certifies-models.md). A holder can sign without contributing.
- **Fix.** None. Counting every former member was built, and let two models be certified for one round. Letting only contributors sign was considered: a round with ten contributions would then abort if one of them stopped.
- **Cost and limits.** The model is refused, and never used wrongly. It takes a departure that is still in transit, a missing update of that operator, and no eleventh signature.
- **Test.** `tests/rounds/simulation/test_model_recovery.py::test_late_departure_of_a_signer_without_an_update_keeps_the_model_valid`, an expected failure.
