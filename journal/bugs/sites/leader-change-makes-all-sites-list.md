# Each election made every site daemon list its shifts

Found by a developer (a model) with `benchmarks.stored_shifts`. With 20 million shifts, a restart of the leader had 16,000 late decisions and four elections.

- **Cause:** Only a leader records changes, so a gateway reported a gap to all of its sites after each leader change.
- **Fix:** The new leader [reads the missed changes from the store](../../site-shift-events.md#a-leader-change).
- **Cost:** Two small calls a second from each gateway with watchers. A site can hear of a change twice. WATCH no longer has the gap flag when the gateway loses its leader.
- **Tests:** `tests/site/test_shift_changes.py` and `tests/reservations/test_status_changes.py`.
