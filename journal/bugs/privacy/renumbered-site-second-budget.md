# A renumbered site got a second budget

Superseded by [declared privacy IDs](../../privacy-ids.md).

`training/renumbered_site_second_budget` and KT2, found by an independent tester (a model). A meter forwarded its later readings under a new site number, and trained again without a confirmation.

- **Cause.** Forwarded names were trusted to be distinct meters.
- **Fix.** Imports already demanded a day in common with every stored meter. A forwarded name now meets the same test before it enters the ledger. The test
  runs in each round and not at the upload, because sites send their backlogs in any order. The name is released if the missing readings arrive.
- **Cost and limits.** Once a site that trained has stopped for good, later sites need `data confirm`, as they do after `data remove`. So one more site can delay
  others. Release 0.3.0 ignores the two new tables, and would let such a name train.
- **Test.** `tests/learning/test_renumbered_sites.py`
