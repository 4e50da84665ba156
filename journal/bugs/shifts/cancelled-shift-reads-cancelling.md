# A cancelled shift read `cancelling` after a recovery

Case `cancelled_shift_reads_cancelling`, found on real processes by an independent tester (a model). A site that had been told `cancelled` got `cancelling` while a region of the route was paused.

- **Cause.** A recovered source cannot know whether the whole route had released the shift, so it repeats the release, and reported that state. It can outlast the rebuild.
- **Fix.** While a cancellation from before the end of a rebuild awaits releases, requests about its shift are rejected with `rebuilding`. Only the response changes, so this holds in every cluster version.
- **Failed attempt.** Rejecting only the request itself still sent `cancelling` to the previous requester, whom it displaces as the shift's waiter.
- **Cost.** A site that had been told only `cancelling` gets the rejection too.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_cancelled_shift_does_not_read_cancelling_after_a_recovery`
