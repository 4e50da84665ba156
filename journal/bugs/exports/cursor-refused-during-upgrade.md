# A gateway of 0.3.0 refused the event cursor of an upgraded one

`cursor_refused_during_upgrade`, found by an independent tester (a model). A reader that changed gateways during a rolling upgrade got "is not a v1 cursor".

- **Cause.** Cursors carried the new deletion mark while cluster version 4 was active.
- **Fix.** Before version 5 a region returns no mark, and starts a new reader after its latest deleted event.
- **Cost.** Until activation, such a reader [misses earlier events of retained shifts](events-of-retained-shift-lost.md), as in 0.3.0. An old gateway could not continue from among them.
- **Test.** `tests/reservations/test_feed_retention.py::test_cursor_has_the_released_format_before_activation`
