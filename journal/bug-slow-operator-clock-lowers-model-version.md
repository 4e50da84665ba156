# A site with an old disk can use a lower model version

KT27, found by a review of the journal and documents (a model). It is open, and no fix was built. A site used version 99, lost it, and then used version 98.

- **Cause.** It takes an old disk at the site, a restart of its operator with a slow clock, and aggregators that hide the latest model. From cluster version 5 the operator's disk [must lack that model too](bug-restart-accepts-older-model.md). Neither machine then has evidence of it.
- **What a fix needs.** Attestation of the latest version by ten operators, so that no site starts while five are down ([options](site-freshness.md)).
- **Until then.** The site uses the lower version without a warning, but none that is over 3 rounds old by its own clock.
- **Test.** `tests/site/test_distribution.py::test_operator_that_starts_with_a_slow_clock_confirms_no_lower_version`, an expected failure.
