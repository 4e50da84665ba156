# A rebuild pushes the curtailment of a cancelled shift

`rebuild_revokes_cancelled_shift`, found on real processes by an independent tester (a model). It is open.

- **How it shows.** Central is cut off from north, so only south stores a cancellation, which is answered `cancelling`. North loses its disks, and central's owner curtails the shift.
  If the rebuild hears central before south, the site gets `revoked`. Afterwards lookups, the feed and the export say `cancelled`, and no line is overloaded.
- **Cause.** A rebuild applies a peer's revocation at once. [The simulation had met this](../../region-loss-simulation.md), and it was kept.
- **Why it is not fixed.** Until south reports, north has the same input as if the load still ran over a lowered limit. `test_rebuild_pushes_a_curtailment_before_every_region_has_reported` runs both executions.
  So any rule that prevents the push also keeps a running load from being stopped, for as long as one region is unreachable.
- **Considered only.** Withholding the push for a bounded time would make the case rarer and delay every such curtailment, but not remove it. No change was built.
- **Test.** The expected failure is `test_rebuild_pushes_no_curtailment_of_a_cancelled_shift` in `tests/reservations/test_restored_times.py`.
