# A site with scattered gaps kept later sites out of training

Superseded by [declared privacy IDs](../../privacy-ids.md).

`lossy_site_blocks_later_sites`, found on real processes by an independent tester (a model). With 22% of one site's 5-minute readings missing, none of 6 later sites trained.

- **Cause.** One missing reading removed its hour, which left too few comparisons.
- **Fix.** An hour with most of its readings has a mean. Its margin is the missing fraction times the day's largest range within an hour, and a change below the two margins is not compared.
- **Measured.** With 20% missing at random from each, none of 78 public loads and its copy got two budgets.
- **Limits.** The margin is an estimate, which a missing spike can exceed.
- **Tests.** `tests/learning/test_distinct_meters.py::test_site_with_scattered_gaps_blocks_no_later_site` and `test_copy_with_other_gaps_gets_no_budget`
