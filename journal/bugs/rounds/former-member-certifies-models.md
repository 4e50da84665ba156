# A former member's key counted in every later certificate

Found by an independent tester (a model), in a review of the fix for [late departures](late-manifest-voids-models.md). It was never released.

- **Symptom.** Five of a certificate's ten signatures could be by former members, for any round. With 14 holders, 4 deviating ones and one former key, two halves of the honest holders could each certify a model for one round.
- **Cause.** The rule could not tell a departure that was still in transit from one that every node knew.
- **Fix.** The statement already tells them apart. A holder that knows of a departure refuses that operator's contribution, so a former member's signature counts only if `contributor_indexes` names it. Five signers must still be members, so an honest one has checked that list. Once the operators have the manifest, the rule is that of 0.3.0. An epoch's signers already had to be its holders.
- **Only considered.** A time limit after the departure keeps a stolen key valid until it ends, and still fails for a later manifest.
- **Cost.** If a leaver signed a model without contributing while its departure was in transit, that signature is dropped, as in 0.3.0.
- **Test.** `tests/rounds/test_signing.py::test_former_member_does_not_count_for_a_round_after_it_left`
