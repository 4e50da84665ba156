# A restarted leader was ready before its first commit

Found by a rare failure of `tests/cluster/test_second_restart.py`. With one replica silent, a second restarted as soon as the first was `ready`, and the region stayed without a leader.

- **Cause.** The first had won an election but not yet committed an entry, so it did not know that the silent member's fence was committed.
- **Fix.** A leader is ready only after its first commit.
- **Cost and limits.** None. A crash of the second replica before that still needs the third, or `cerise node resume`.
- **Test.** `tests/raft/test_fencing.py::test_member_can_restart_as_soon_as_a_restarted_one_is_ready`
