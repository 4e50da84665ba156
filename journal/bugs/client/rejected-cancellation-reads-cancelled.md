# Another region's tombstone read as a shift's cancellation

Case `history/rejected_cancellation_reads_cancelled`, found on real processes by an independent tester (a model). An accepted shift's feed ended with `cancelled`, and a `cancelled` lookup was followed by an acceptance.

- **Cause:** A cancellation without `source` left tombstones in the reachable regions, and each was an event.
- **Fix:** It is `rejected`, and sent nowhere, unless the lookup finds the shift or reaches every region. Tombstones are no events. If only some regions have one, a lookup names its source.
- **Cost:** While a region is unreachable, cancelling a request that has not arrived needs `source`.
- **Test:** `tests/client/test_uncertain_responses.py::test_no_region_gets_a_tombstone_while_one_is_unreachable`, `tests/reservations/test_known_line_issues.py::test_cancellation_in_another_region_is_no_event`.
