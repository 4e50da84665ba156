# Another user's file in the request log blocked an acknowledgement for good

Case `other_user_entry_blocks_acknowledgement`, found by an independent tester (a model) in the fix that retries [the request log's](../../request-log.md) read errors.
Root ran `cerise shift request` with a service's `XDG_STATE_HOME`. The service then retried EACCES for ever, although it had `acknowledges_foreign_shifts=True`.

**Fix.** An unreadable file of another user has no record. **Test:** `test_file_of_another_user_has_no_record`. No cost.
