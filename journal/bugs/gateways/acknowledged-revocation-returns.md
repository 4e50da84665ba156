# Acknowledged revocations were listed again

Case `clients/acknowledged_revocation_returns`, found on real processes by an independent tester (a model). They stayed after a leader's pause.

- **Cause:** The gateway applied the queued frames of the deposed leader.
- **Fix:** It applies only those of its latest leader. If it returns to one whose frames it ignored, it reconnects, which sends the whole set again.
- **Test:** `tests/gateway/test_revocation_source.py::test_deposed_leader_does_not_restore_a_revocation`.
