# The feed kept an acceptance after deleting its cancellation

`feed_keeps_acceptance_without_ending`, found by an independent tester (a model). It came with [the earlier start of the feed](events-of-retained-shift-lost.md), and was never released.

- **Cause.** The file with the cancelled copy expired before the one with the accepted copy, which also held a later shift.
- **Fix.** The feed omits the forgotten rows within the deleted zone. Omitting all forgotten rows would let a cursor skip events without an error.
- **Cost.** Events of other shifts past their retention can leave the feed before their file is deleted.
- **Test.** `tests/reservations/test_feed_retention.py::test_acceptance_leaves_the_feed_with_its_cancellation`
