# A resumed member read `ready` while it was fenced

Found by a developer (a model), when `test_second_restart.py` failed on a loaded machine. It resumed a paused replica, saw `ready`, and paused another. The region stopped. In two of four trials on real processes, `ready` was true for 20 ms before the replica learned of its fence.

- **Cause.** Readiness came from the member's state before the pause.
- **Fix.** A silence of 1 s can cause a fence. After a stall of over 0.7 s, a member is not ready for 0.7 s. By then it has heard the leader, or lost it.
- **Cost and limits.** A member that was not fenced is also not ready for that time.
- **Test.** `tests/raft/test_fencing.py::test_member_that_was_fenced_during_a_pause_is_ready_only_after_its_rejoin`
