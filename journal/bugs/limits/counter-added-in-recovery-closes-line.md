# An interface that is added during its region's recovery closes a working line (open)

`counter_added_in_recovery_closes_line`, found on real processes by an independent tester (a model). It is what remains of [the new interface's bug](new-interface-closes-confirmed-line.md).

- **How it shows.** Two regions were once recovered together, and all was confirmed. Later north alone loses its disks, and `member apply` adds an interface before `region recover`, or while the rebuild waits.
  That recovery is exact, yet shifts get `line_unconfirmed` until `cerise line confirm`. `region recover` names the interface.
- **Cause.** `confirm_new_counters` skips a counter that comes with the new epoch, or while `unconfirmed_epoch` is still 0. A peer's report then restores the earlier overlap's epoch, of which the counter has no confirmation.
- **Not attempted.** The end of an exact rebuild could confirm the counters that have no step in the restored settings. That is a new rule for replicas, which there was no time to check before the release.
  A mistake in it could open a line that must stay closed, while the bug costs only refusals.
- **Test.** The expected failure `test_counter_that_is_added_during_an_exact_recovery_is_open` in `tests/reservations/test_added_counters.py`.
