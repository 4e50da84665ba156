# A cursor skipped another region's deleted events

`cursor_skips_deleted_events`, found by an independent tester (a model). No error reported the gap.

- **Cause.** A region that had delivered no event kept the position 0, which means the oldest retained event at the time of each call.
- **Fix.** A region that has answered gets a position above 0.
- **Cost and limits.** A region that was unavailable at the first read still starts at its oldest retained event.
- **Test.** `tests/reservations/test_feed_retention.py::test_cursor_is_refused_once_a_later_event_is_deleted`
