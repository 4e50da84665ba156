# The feed omitted a retained shift's events

`control/events_of_retained_shift_lost`, found by an independent tester (a model). Its acceptance disappeared once a later shift was deleted.

- **Cause.** A reader without a cursor started after the latest deleted event, but shifts are deleted by their window.
- **Fix.** It starts at the oldest retained event. While deleted events follow its cursor, that carries a mark of the deletions so far, and is refused only if more happen.
- **Cost and limits.** A reader that is still among such events at the next deletion gets an error, and must pass `since`. A reader of 0.3.0 has no mark, and starts as before: starting it earlier refused its second page (`old_client_cannot_page_feed`).
- **Test.** `tests/reservations/test_feed_retention.py::test_feed_keeps_the_events_of_retained_shifts`
