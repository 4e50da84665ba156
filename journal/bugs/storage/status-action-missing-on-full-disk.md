# A node with a nearly full disk showed no action

Case `status_action_missing_on_full_disk`, found by an independent tester (a model). A region whose disks were all below `min_free_disk_mib` answered "overloaded", and no `/status` said what to do.

- **Cause.** Only the roles supplied actions, and none had one for the disk.
- **Fix.** `encode_status` adds one for every role.
- **Cost.** None.
- **Test.** `test_status_has_an_action_while_the_disk_is_nearly_full`
