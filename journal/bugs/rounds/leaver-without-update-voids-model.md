# A late departure of a signer without an update voided a model

`leaver_without_update_voids_model`, found by an independent tester (a model). A published model with exactly ten signatures stopped verifying.

- **Cause.** A former member's signature counted after its departure round [only if it contributed](former-member-certifies-models.md). A holder can sign without contributing.
- **Fix.** From cluster version 5, each holder also signs the members that it knows in that round. A former member counts if five members list it, so one honest holder did not know of the departure. The log counts a signer that did not contribute only if ten signers list it, which also covers a departure that reaches the holders while they sign.
- **Other attempts.** Counting every former member was built, and let two models be certified for one round. Two were only considered. If only contributors sign, a round with ten contributions aborts when one of them stops. Sites of 0.3.0 refuse a new field in the model's statement.
- **Cost and limits.** One more signature for each holder and round. A certificate carries the lists only if fewer than ten of its signers contributed. Models signed before activation, and verifiers of 0.3.0, keep the old rules. The [limit of five late departures](late-manifest-voids-models.md) remains.
- **Test.** `tests/rounds/simulation/test_model_recovery.py::test_late_departure_of_a_signer_without_an_update_keeps_the_model_valid`. `tests/rounds/test_member_lists.py` has the bounds.
