# A replaced and restored operator listed none of its tokens

Case `replaced_operator_loses_token_list`, found by an independent tester (a model). `token list` showed 0 of 20 valid tokens, and `token revoke --id` did not know them.

**Cause.** A restore into an existing node directory copied only `data`, and the inventory is beside it.

**Fix.** That restore first adds the backup's claims to the inventory. It reads a temporary copy, since opening the database could change the backup. Revocations need no copy, because the nodes exchange them.

**The first fix had a bug,** which a second tester (a model) found as `damaged_token_list_blocks_restore`: a corrupt inventory in an older backup prevented the restore of the data. It is now a warning.

**Tests.** `test_restore_into_a_replacement_adds_the_issued_tokens` and `test_corrupt_token_list_does_not_prevent_a_restore`. No cost.
