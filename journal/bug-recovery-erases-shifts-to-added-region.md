# A recovery erased the shifts to an added region

`operations/recovery_erases_shifts_to_added_region`, found by an independent tester (a model). A region was restored from backups older than another region, while no region that it knew was running. It then aborted the newer region's shifts.

- **Cause.** It rebuilt only from the regions of its manifest, and took later reports for forgotten refusals.
- **Fix, from cluster version 5.** REPORTS_FINISHED tells how many regions its sender knows, and the rebuild waits for all of them. A region that becomes known even later has its records restored too, without stopping requests.
- **Rejected.** Failing `force-recover` unless every region answers would block simultaneous recoveries, and still trust their old manifests.
- **Cost and limit.** After any recovery, adding a region starts one background scan of the stored shifts. If no older region knows of the new one, a line can be overbooked from its confirmation until the manifest arrives; it is then curtailed.
- **Test.** `tests/reservations/test_several_recoveries.py::test_shifts_of_a_region_added_after_the_backup_are_restored`
- **Open.** If every older region is recovered from a backup without the new one, nothing tells them to wait for it. The lines refuse shifts until they are confirmed, so apply the current manifest first. A fix would have the confirmation carry the owner's manifest revision; it was not built. Expected failure: `tests/reservations/test_open_rebuild_bugs.py::test_shift_of_an_unknown_region_keeps_its_capacity`.
