# A transit region ended its rebuild before the source

`operations/transit_rebuild_ends_before_source`, found by an independent tester (a model). Two regions were recovered. The transit region reopened its line before the source had got a shift back, and overbooked it.

- **Cause.** A region said that it had resent everything while it was still rebuilding.
- **Fix, from cluster version 5.** Two markers end a resend (`kernels/markers.py`). The second waits for the first of every region that the sender rebuilds from, and follows the revocations of undecided shifts.
- **Rejected.** One marker after the sender's own rebuild would deadlock two recovering regions.
- **Cost.** A rebuild takes a further round trip, and waits for the reports that other rebuilding regions need. Snapshots of version 5 have three more registers.
- **Test.** `tests/reservations/test_several_recoveries.py::test_transit_region_rebuilds_until_the_source_has`
