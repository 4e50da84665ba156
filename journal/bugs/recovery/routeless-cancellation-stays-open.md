# A cancellation of a lost shift stayed open

`lost_shift_cancellation_stays_open`, found on real processes by an independent tester (a model). Under cluster version 4, a site cancelled a shift that a rollback had lost. After the forced recovery it stayed `cancelling`, and was exported with 0 kW and no route.

- **Cause.** The cancellation left a tombstone. A version 4 rebuild adds the reported acceptance to it, but not the booking, so no participant is asked for a release.
- **Fix.** A region that has [detected its rollback](rolled-back-region-serves-old-state.md) rejects the cancellation, with which the tester's case passes. A tombstone can still precede the detection, or be uncommitted. So the first entry of version 5 has every peer cancel and report such shifts, and the source adopts their booking.
- **Cost and limit.** One scan of the live table at activation. Until then the shift stays open, since version 4 must decide as 0.3.0 does.
- **Test.** `test_activation_finishes_a_cancellation_that_a_version_4_rebuild_left_without_a_route` in `tests/reservations/test_uncommitted_entries.py`.
