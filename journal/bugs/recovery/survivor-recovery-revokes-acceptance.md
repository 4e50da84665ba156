# A recovery from a surviving disk revoked `accepted` shifts

`survivor_recovery_revokes_acceptance`, found by an independent tester (a model). Like [the rollback before an added region](rollback-before-added-region-revokes-acceptance.md), it came from [the fix for copies of version 5](rollback-before-version-6-raises-limit.md).

- **How it showed.** North lost two of three disks before a joined region had started, or again while its rebuild awaited a cut-off peer. The recovery revoked 5 to 15 of about 10,000 accepted shifts, and left the lines unconfirmed.
- **Cause.** The first election of a recovered group is a cold start, so every such copy seemed possibly rolled back, and lacking a peer's limits made its rebuild inexact. Counting the regions that can have seen version 5 had fixed logs that began later.
  The simulator still showed it for upgraded ones, which kept their count forever. And the leader could close the lines only by an inexact rebuild, which also revokes every shift in doubt.
- **Fix.** The count becomes 0 once peers or an administrator have confirmed the log, or an exact rebuild has begun. It is also 0 for a snapshot of release 0.5.0 that was neither halted nor in a cold start.
  From cluster version 7, a doubtful copy gets the command `UNCONFIRM_KIND` in its epoch's first entry, and its rebuild stays exact. So a wrong suspicion costs a confirmation, and no shift.
- **Considered only.** Dropping the rule under version 7 would reopen the lines of a halted copy if that version is activated before its recovery.
- **Cost and limits.** Version 6 has no such command, so there a rollback to disks of version 5 still revokes the shifts in doubt.
  A log that `cerise node resume` has confirmed, or that served under release 0.5.0 after an undetected rollback, is trusted. For a resumed log, that [lost a limit, and was changed](resumed-rollback-raises-limit.md).
- **Test.** In `tests/reservations/simulation/test_rollback.py`, `test_recovery_before_a_joined_region_was_heard_keeps_acceptances`, `test_second_loss_in_a_rebuild_from_a_version_5_backup_keeps_acceptances`
  and `test_version_5_copy_under_version_7_keeps_acceptances_and_exceeds_no_limit`. Four of their six cases fail with only the count. They passed on 30 seeds, and both variants of the case pass on real processes.
