# A recovery changed the power of a cancelled flexible shift

Case `recovery_changes_cancelled_power`, found by an independent tester (a model). A shift of 300 MW was cancelled before its vote arrived. After the source's recovery, it and a second event had 50 MW.

- **Cause.** The participant kept its own grant when it applied the release, and reported that.
- **Fix.** The release of a flexible shift that was never accepted gives it the source's power (cluster version 7). It holds nothing then, so no ledger changes.
- **Cost.** None.
- **Test.** `test_flexible_shift_that_is_cancelled_before_its_vote_keeps_its_power_in_a_recovery`
