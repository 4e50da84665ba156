# A site with an old disk used a lower model version

Superseded by [site-time.md](../../site-time.md): a site now has three clocks.

KT27, found by a review of the journal and documents (a model). A site used version 99, lost it, and then used version 98.

- **Cause.** Only the operator's clock at its start decided which version could confirm a site. It took old disks at the site [and the operator](../rounds/restart-accepts-older-model.md), a slow clock there, and aggregators that hid the latest model.
- **Fix.** The operator also derives its start from its current clock and its uptime, so a correction counts. If its clock is behind the site's by over a tenth of a round, the site accepts only a version from its own start round or later.
- **Cost.** With clocks that far apart, a site that starts uses its local policy until the next model.
- **Test.** `tests/site/test_distribution.py::test_operator_that_starts_with_a_slow_clock_confirms_no_lower_version` and `tests/site/test_freshness.py::test_operator_whose_clock_stays_behind_confirms_no_lower_version`
- **Given up.** If the site's clock is as slow, both disks, both clocks and the aggregators' answers are those of an ordinary restart in round 98, in which version 98 is right. Only asking ten operators could separate the two, and no site would then start while five are down ([options](../../site-freshness.md)). Expected failure: the second test's case `-600`.
