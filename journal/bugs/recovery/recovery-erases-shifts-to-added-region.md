# A recovery erased the shifts to an added region

Superseded by [deriving a lost decision](../../derived-decisions.md): from cluster version 6 a recovery is a revision of the manifest, and so knows every region.

`operations/recovery_erases_shifts_to_added_region`, found by an independent tester (a model). A region was restored from backups older than another region, while no region that it knew was running. It then aborted the newer region's shifts.

- **Cause.** It rebuilt only from the regions of its manifest, and took later reports for forgotten refusals.
- **Fix, from cluster version 5.** REPORTS_FINISHED tells how many regions its sender knows, and the rebuild waits for all of them. A region that becomes known even later has its records restored too, without stopping requests.
- **Rejected.** Failing `force-recover` unless every region answers would block simultaneous recoveries, and still trust their old manifests.
- **Cost and limit.** After any recovery, adding a region starts one background scan of the stored shifts.
- **Test.** `tests/reservations/test_several_recoveries.py::test_shifts_of_a_region_added_after_the_backup_are_restored`

## If every older region is recovered without the new one

A line could then be confirmed and overbooked before the manifest arrived, or after it while the new region was unreachable.

- **Cause.** Only replicas were asked for the manifest, and a confirmation did not wait for a region that became known after the rebuild.
- **Fix.** `force-recover` asks every node. Each line change carries the number of regions in the caller's or the gateway's manifest. An unconfirmed direction takes no change until its region has restored the shifts of that many.
- **Cost and limit.** A region that is added between a recovery and its confirmation must run before that confirmation. If neither the owner nor any node that the region reaches has the newer manifest, their state equals that of an alliance without the new region.
- **Tests.** `tests/reservations/test_several_recoveries.py::test_shift_of_an_unknown_region_keeps_its_capacity`, which now expects the confirmation to fail. Its test on real processes ended with [cluster version 5](../../retiring-version-5.md).
- **Given up.** An independent tester (a model) showed that limit on real processes (`http_confirmation_omits_added_region`): an HTTP caller has no manifest, and the gateways were restored too. Every input then equals that of an alliance which never added the region, and which must be able to confirm. Expected failure: `::test_confirmation_with_an_old_manifest_overbooks_no_line`.
