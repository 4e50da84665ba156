# A line's listing omitted shifts during a rebuild

Case `line_listing_omits_shifts_during_rebuild`, found by an independent tester (a model). `line show` gave 0 kW for a line that an accepted shift held, and exited with 0.

- **Cause.** The line listing was the only call about bookings that did not wait for the rebuild.
- **Fix.** It fails as unavailable until the rebuild ends.
- **Cost.** Meanwhile the dashboard lacks the region's lines, and owners cannot read their audit trail.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_lines_are_listed_only_after_the_rebuild`
