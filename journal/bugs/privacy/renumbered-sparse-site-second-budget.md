# A renumbered site with daily gaps got a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

`renumbered_sparse_site_second_budget`, found by an independent tester (a model). A site that lacked 7 hours a day trained in 10 rounds instead of 5 after a new site number.

- **Cause.** [The overlap check](renumbered-site-second-budget.md) ignored a load without a day that is 75% covered, although such a load trains. Imports use the same check.
- **Fix.** For such a load, every day with a reading counts, except its first and last, on which it may meet its other name.
- **Cost.** A sparse meter that has stopped now makes later names unconfirmed, as any other does.
- **Test.** `tests/learning/test_renumbered_sites.py::test_daily_gaps_do_not_hide_a_renumbered_site`
- **Failed attempt.** A load with readings on only two days at first had no day that counted, and kept every later site unconfirmed (`two_readings_block_all_sites`, found by another tester). `test_meter_with_two_readings_blocks_no_site_that_has_both_days` shows it. Sites that covered neither day to 75% were still blocked, so a load now also passes if it has a reading on every day of the sparse one (`test_meter_with_two_readings_blocks_no_site_with_the_same_period`).
