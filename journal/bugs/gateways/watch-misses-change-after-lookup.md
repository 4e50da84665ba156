# WATCH missed a cancellation whose response went to a lookup

Case `clients/watch_misses_change_after_lookup`, found on real processes by an independent tester (a model). A site daemon still ran 2 MW on a freed line 75 s later.

- **Cause:** The leader derived events from the responses that it sent, except those of lookups. A row has one waiter, so a lookup took over the only response with the outcome.
- **Fix:** `set_booking` records each new status of the region's own shifts while a gateway is subscribed, and the leader reports those. If that buffer overflows, it closes the subscribers' connections, which is a gap. The engine no longer copies frames.
- **Considered:** Marking the waiter's response. A withheld cancellation expires without any response if a witness protects it while a participant stays silent, and the line is free then too.
- **Cost:** 16 bytes for each change while a gateway is subscribed, in place of a copy of each response. An event may now precede the protection of its outcome, so the lookup that follows can be `unknown`, and the daemon repeats it.
- **Test:** `tests/reservations/test_status_changes.py`.
