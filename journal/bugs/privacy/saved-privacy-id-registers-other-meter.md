# A saved mapping registered a second meter under the first one's privacy ID

Case `saved_privacy_id_registers_other_meter`, found by an independent tester (a model). A utility's header row names no meter. Hall A was imported with a mapping
that had its `privacy_id`, and Hall B's file with `--name "Hall B"`. Hall B was then registered under Hall A's ID, and trained without anybody's decision.

**Cause.** The importer gave a column's ID to whatever name the series was stored under.

**Fix.** A saved ID applies only to the series that it was saved with. An ID in this import's `--mapping` still follows `--name`, and is then not saved.
The test found that second direction: the column's own series got the renamed meter's ID in the next import.

Considered only: a saved mapping never registers. That is one rule fewer, but a column that is empty in the first file would then stay unconfirmed.

**Test.** `test_saved_privacy_id_registers_no_other_series`, with and without `--name` in each import. No cost.
