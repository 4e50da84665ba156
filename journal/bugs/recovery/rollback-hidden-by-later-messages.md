# A region missed a rollback that a peer could have shown

`rollback_halts_wrong_region` and `line_change_masks_rollback`, found by an independent tester (a model), and a lead on lower terms that the simulator confirmed. North lost a limit of 100 MW in a rollback, and accepted 300 MW.

- **Cause.** A region compared only stream positions. Once it had sent as many messages again, only the peer saw a hash mismatch, and halted only that stream. All LINE_CHANGED messages were equal, so a new change even restored the hash. Nothing compared terms.
- **Fix, from cluster version 5.** Each frame has the running hash and the latest term that its sender has seen of the receiver. A leader that they contradict halts all streams through its log. LINE_CHANGED has the log time. A deposed leader also sees a later term, but its entry cannot commit.
- **Cost and limits.** About 15 bytes in each frame. Only a peer's running process remembers the term. The hash of a backlog in files was at first compared only if that part was in memory, which [let a cold start end](../../independent-checks-0.5.md).
- **Test.** `tests/reservations/simulation/test_rollback.py`
