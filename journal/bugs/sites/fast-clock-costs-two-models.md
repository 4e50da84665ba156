# A site stays on its local policy after a fast clock is corrected

Superseded by [site-time.md](../../site-time.md): a site now has three clocks.

KT28, found by a review of the journal and documents (a model). It is open, and given up. The site reports `stale` until the second new model.

- **Cause.** It [remembers the highest time](../../site-freshness.md#how-long-to-remember-a-high-time) that any clock showed.
- **Why no fix exists.** The site's clock shows round 100. Its operator announces round 124, then round 100 with model 100. If the operator's clock was ahead, that model is fresh. If the site's clock is slow, the operator's was set back and the model arrived late, it is 24 rounds old and must be refused. The site gets the same inputs in both cases, and refuses.
- **Failed attempt.** Forgetting the high time at each new model passes the first case, and uses the 24-round-old model in the second.
- **Test.** `tests/site/test_open_bugs.py::test_fresh_model_is_used_after_a_clock_correction`, an expected failure. The second case is `tests/site/test_freshness.py::test_delayed_model_is_stale_after_the_operators_clock_is_set_back`.

## A site that starts just after its operator waits for the next model

This rest of KT28 is given up too. An operator starts in round 100, and the aggregators present model 99. Either that is the latest, or they hide model 100, which a site with an old disk has already used. Operator and site get the same inputs in both cases, so the site uses its local policy ([options](../../site-freshness.md#the-nonce-alone-does-not-keep-the-order)).

The first case is `tests/site/test_distribution.py::test_site_that_starts_with_its_operator_uses_the_previous_model`, which other operators' attestations later fixed. The second is like `test_restarted_operator_with_a_stale_model_confirms_no_lower_version`.
