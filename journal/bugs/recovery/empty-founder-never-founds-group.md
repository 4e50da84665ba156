# A recovery from empty disks hung if its founder was the last to get the revision

Case `empty_founder_never_founds_group`, found by an independent tester (a model). All replicas had the new epoch and elected nobody, and each repetition of `region recover` waited for them.

- **Cause.** A replica restarted only if its epoch was below the manifest's. An empty log adopts the epoch of any pre-vote, so the founder never restarted, and only a start consumes its frozen copy.
- **Fix.** It also restarts while it has that copy.
- **Cost.** One `stat` for each revision of the manifest.
- **Test.** `test_founder_restarts_although_a_pre_vote_gave_it_the_epoch` in `tests/cluster/test_operation_bugs.py`
