# A request during a rebuild ended a shift a second time

Case `rebuild_ends_ended_shift_again`, found by an independent tester (a model). A shift was curtailed after the backup. Its cancellation or acknowledgement during the rebuild gave a false response, and a second ending in the event feed.

- **Cause.** Lookups of such a shift were rejected, but requests that end it acted on the outdated row.
- **Fix, from cluster version 5.** Until the rebuild ends, a request that would give a shift its ending is rejected with `rebuilding`. It waits for every region, since one outside the route may report a replacement. Logs of earlier versions must replay to the same decisions.
- **Fix before version 5.** The leader rejects a cancellation or acknowledgement before the log, unless the shift is in memory as revoked or cancelled. A leader of release 0.3.0 keeps the bug.
- **Cost.** While a rebuild is stalled, sites cannot cancel, and their shifts are settled until they can. They can still acknowledge a known revocation.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_request_during_a_rebuild_adds_no_second_ending`
