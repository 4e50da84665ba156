# A request during a rebuild ended a shift a second time

Case `rebuild_ends_ended_shift_again`, found by an independent tester (a model). A shift was curtailed after the backup. Its cancellation or acknowledgement during the rebuild gave a false response, and a second ending in the event feed.

- **Cause.** Lookups of such a shift were rejected, but requests that end it acted on the outdated row.
- **Fix, from cluster version 5.** Until the rebuild ends, a request that would give a shift its ending is rejected with `rebuilding`. It waits for every region, since one outside the route may report a replacement. Logs of earlier versions must replay to the same decisions.
- **Open before version 5**, where the test is an expected failure.
- **Cost.** While a rebuild is stalled, sites cannot cancel, and their shifts are settled until they can. They can still acknowledge a known revocation.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_request_during_a_rebuild_adds_no_second_ending`
