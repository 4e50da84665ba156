# A transit line's event feed silently lacked a revocation

Case `transit_feed_misses_revocation`, found by an independent tester (a model).

- **How it showed.** The transit region was cut off for longer than retention, and the source was then recovered. A cursor of the line's feed got neither the revocation nor an error.
- **Cause.** The recovery drops the source's unsent messages, and only its totals correct a forgotten shift. Exports compared those totals with the region's own, and the feed did not.
- **Fix.** From cluster version 7, a register has the timestamp of the last imported total that follows the source's watermark. A read from an earlier cursor compares the totals, and fails if they differ.
  A read from the start omits the shifts that are past retention.
- **The same mistake elsewhere.** The exports' comparison matched no total of an interface or a sink, and the settlement of sinks lacked it. Both now have it.
- **Not built.** Recording a deleted zone at the import would fail cursors and exports also where the totals are equal, and comparing them there would read files while an entry is applied.
- **Cost.** One register, and one scan of the line's totals for each cursor that precedes such an import.
- **That was incomplete.** On the merged code the case failed in 10 of 13 conclusive runs. A source that lost its disks resends its totals to the transit region as soon as it can, so also before the destination has restored them.
  The transit region then gets its own outdated total back: its feed lacks the event, and its settlement keeps the revoked shift (25 MWh instead of 0 in the test). A first guess, that the case read the feed too early, was wrong: it stayed empty for 14 more minutes of log time.
- **Second fix.** From cluster version 7, a rebuilding source forwards each of its own totals that it imports to the other regions of that route. They take totals until its `RESEND_FINISHED`, which follows every peer's report.
  Nothing waits, and imported totals merge in any order. It costs one message for each imported total and further region of its route. The case then passed 3 of 3 runs, and its control 1 of 1.
- **Built and dropped** (`experiments/deferred_totals.patch`). The source's totals for a peer with an earlier epoch waited for the other peers' reports. The order of the epochs kept three rebuilding regions from waiting for each other.
  It passed the same test, but relied on epochs that follow the authority's clock, and added a round to every rebuild: 23 scripted tests that end one in a single round failed.
- **Test.** `test_line_feed_*`, `test_transit_region_learns_of_a_termination_that_only_the_destination_has` and `test_sink_export_fails_after_a_missed_termination` in `tests/reservations/test_forgotten_endings.py`.
