# After a change of leader, an event cursor skipped a cancellation

`cursor_skips_ending_after_leader_change`, found by an independent tester (a model). A reader got the acceptance of a shift past its retention, and from the next leader neither its cancellation nor an error. It also got a cancellation without its acceptance.

- **Cause.** Replicas delete different files. The cursor's deletion mark was a sum of some bounds of the deleted zone, so a replica with a lower sum could omit more.
- **Fix.** The mark holds each bound, and a replica refuses the cursor if any of its own is higher. Otherwise it omits the shifts within the reader's mark, not within its own.
- **Cost and limits.** Such a cursor has four more numbers for each region. While it precedes deleted events, a new leader that has deleted more refuses it.
- **Tests.** In `tests/reservations/test_feed_retention.py`: `test_cursor_is_refused_by_a_replica_that_deleted_another_ending` and `test_cursor_omits_the_same_shifts_on_a_replica_that_deleted_fewer`
