# A site with an old disk used a lower model version

A limit that the journal recorded and the manual omitted. A reviewer (a model) found by reading that it could be fixed.

- **How it showed.** In the round simulator, an operator restarted with an empty disk and a clock two rounds slow, and the aggregators showed it the previous model.
  A restarted site with the same slow clock and no gateway selected version 1 after a later one. It was not run on real processes.
- **Cause.** The operator confirmed a model that was as recent as its own start round, or as the bound that other operators attest. The first trusts its clock.
- **Fix.** A process that starts under cluster version 6 or later accepts only the attested bound. Since nothing else confirms now, an operator
  attests again when version 6 activates, and the lowest bound of each attester counts.
- **Failed attempt.** An earlier test expected the site alone to notice. It cannot: its inputs equal those of a correct run two rounds earlier.
  That test is restored with the operator's real server.
- **Cost.** While more than four operators, or the aggregators, are down, a restarted operator confirms no model, and its sites that restart use their local policy.
- **What remains.** The bound is too low if five other operators deviate, or have both an old disk and a slow clock.
- **Tests.** `tests/rounds/simulation/test_model_order.py`, and `test_operator_that_starts_with_a_slow_clock_confirms_no_lower_version` in `tests/site/test_distribution.py`
