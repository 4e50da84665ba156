# After a partition, a backlog drained for minutes

`old_backlog_refuses_for_minutes`, found by an independent tester (a model). Two million messages drained at 9,500 a second. Shifts were refused for 155 s, and then got `unknown` for 50 s.

- **Cause.** An old backlog had 384 messages in flight, whatever the round trip. The peer counted as reachable below 524,288 messages, so prepares queued behind them.
- **Fix.** The window grows by 50,000 messages for each second of the round trip, up to 8,192. The peer stays unreachable until one window of the old backlog is left.
  The case drained at 50,000 a second, and accepted a shift after 40 s.
- **Option only considered.** A window from the receiver's `applied_sequence` would follow its disk, but one corrupt page would then stop the stream. The receiver already stops at 8,192 deferred messages.
- **Cost.** Both leaders read old rows five times as fast meanwhile. The effect on their other requests was not measured; [an unlimited window](../../open-shifts.md#the-regions-return) once made them late.
  The wait still grows with the backlog, by 20 s for each million messages.
- **Tests.** `tests/reservations/simulation/test_step_costs.py`. `test_backlog.py` had fixed the old window, and now allows that of its round trip. Its earlier bound of 500 cannot hold beside this fix: even at a round trip of 1 ms the first window is 1,291, since the first sample includes a heartbeat.
