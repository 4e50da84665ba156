# A rollback to a copy from before an added region revoked `accepted` shifts

`rollback_before_added_region_revokes_acceptance`, found by an independent tester (a model). It was a regression of [the fix for copies of version 5](rollback-before-version-6-raises-limit.md), and ran entirely under version 7.

- **How it showed.** North's disks were copied, east was added, and north was later lost under load and restarted from that copy. Its recovery left the lines unconfirmed, and revoked 21, 5 and 21 of about 8,400 accepted shifts in three runs.
- **Cause.** The leader took any missing copy of a peer's limits for the sign of a log that had lost entries of version 5, and made the rebuild inexact. A log that halts before it hears from an added region lacks such a copy too.
  Nothing in the state told whether a log had ever had version 5.
- **The same rule missed a loss.** It took the peers from the copy's configuration. A leader of release 0.5.0 with an old manifest takes version 6 from a peer's frame, so its configuration can lack a region that was added under version 5.
  If only that region had seen a lower limit, the recovery was exact, and the simulator accepted 300 MW on a line of 100 MW.
- **Fix.** `Recovery.version_5_region_count` is the number of regions in the first configuration of version 6 that follows one of version 5, and 0 in a log that began later. Only those regions' limits are required.
  The peers now come from the manifest, and all count while the configuration is still of version 5. Snapshots have the number as a further element, which release 0.5.0 ignores. It changes no entry's result.
- **Failed attempt.** The tester left out the regions from `cold_region_count` on, which still revoked 6 shifts. Each restart of the halted group begins another cold start, which counts the added region.
- **Incomplete.** Upgraded logs [still had the bug](survivor-recovery-revokes-acceptance.md), if a counted region had not been heard.
- **Test.** In `tests/reservations/simulation/test_rollback.py`, `test_rollback_before_an_added_region_keeps_acceptances` and `test_lost_version_5_limit_that_only_an_added_region_saw_is_unconfirmed`. Both fail without the fix, and passed on 60 seeds with it.
  On real processes, two runs of the case kept all of about 10,000 acceptances, and `window_rollback_raises_limit` still ends with `line_unconfirmed`.
