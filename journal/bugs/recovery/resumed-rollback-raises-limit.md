# After `node resume`, a rollback to version 5 lost an `applied` limit for good

`resumed_rollback_raises_limit`, found by an independent tester (a model). It was caused by [the fix for surviving disks](survivor-recovery-revokes-acceptance.md).

- **How it showed.** A limit fell from 400 to 100 MW under version 5. North started from older disks, and was resumed because south was late. It halted when south started. Its recovery named no line, and 300 MW was accepted.
- **Cause.** A confirmation of the log set `version_5_region_count` to 0, so not even a later halt raised a doubt. That was a wrong guess: an administrator's confirmation proves nothing about the limits.
- **Fix.** The confirmation keeps the count, and sets `Recovery.was_log_confirmed`. That flag excuses only a cold start, never a halt, and only under version 6, where a wrong doubt revokes shifts.
  No format changes: a loaded snapshot counts as confirmed unless it is of version 5 or was taken in a cold start.
- **Considered only.** Keeping the count without the flag would revoke accepted shifts again in a recovery from a surviving disk.
- **Cost.** It concerns a log of version 5 that lacks the limits of a region which was in its manifest then. Under version 7 its recovery needs `cerise line confirm`, also if it was resumed with good reason.
  Under version 6 it revokes the shifts in doubt, but only if the copy has halted, or its snapshot is from a cold start that it has not ended. Activating version 7 before the recovery avoids that.
- **Still open.** Under version 6, a resumed copy that is recovered before any peer has contradicted it reopens its lines. It looks like an intact one, whose shifts a doubt would revoke.
  A copy that was resumed and wrote a snapshot under release 0.5.0 is trusted as before.
- **Test.** In `tests/reservations/simulation/test_rollback.py`, the six cases of `test_resumed_version_5_copy_that_halts_is_unconfirmed` fail without the fix.
  So does `test_resumed_version_5_copy_that_no_peer_has_contradicted_is_unconfirmed` for version 7; for version 6 it is the expected failure. `test_recovery_of_an_intact_resumed_log_keeps_acceptances` checks the opposite mistake.
  On real processes the case ends with `line_unconfirmed` under both versions, and the cases of the three earlier fixes still pass.
