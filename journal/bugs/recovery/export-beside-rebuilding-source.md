# A transit export billed a cancelled shift while its source rebuilt

Case `export_beside_rebuilding_source`, found by an independent tester (a model). Only a paused third region had the cancellation. The export showed `accepted`, and exited with 0.

- **Cause.** A source counted as complete after its own resend, before it had the other regions' reports.
- **Fix.** A region echoes no peer's time while it rebuilds or is known to be rolled back, so its peers treat it as lagging. The rolled-back state has no test.
- **Cost.** Meanwhile each page of another region's line export waits up to a second.
- **Limit.** A source of release 0.3.0 does not state that it rebuilds.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_transit_export_fails_while_its_source_rebuilds`
