# `--include-refused` hid retained events

`control/include_refused_hides_events`, found by an independent tester (a model). An hour after any refusal, the feed lacked all earlier events.

- **Cause.** That of [the lost events of a retained shift](events-of-retained-shift-lost.md), with a deleted refusal.
- **Fix.** The same.
- **Cost and limits.** The same.
- **Test.** `tests/reservations/test_feed_retention.py::test_feed_keeps_the_events_of_retained_shifts`
