# A region stops if its leader fails while a wiped replica refills

KR28, found by a review of the journal and documents (a model). It is given up for a fenced replica, after three attempts. An independent tester (a model) showed that the first was no fix (case `leader_loss_during_refill_stops_region`). The region decides nothing until the leader returns, and loses nothing.

- **Cause.** One of three members is fenced 0.2 s after its process ends, which is less than a real restart takes. Its `Rejoin` is appended only once it holds the fence, so its vote does not count during the download.
- **Attempt 1, kept.** A vote counts if the candidate knows the voter's `Rejoin` to be committed. That helps only a member that was not fenced. Its test passed because it restarted the member in zero time. The new leader commits nothing until the download ends.
- **Attempt 2.** Appending the `Rejoin` before the download passed the test. But it lost a committed entry in `run_fenced_member_recovers_by_earlier_rejoin`, and brought back [the stop after a planned restart](planned-stop-ends-fence-too-early.md).
- **Attempt 3.** Letting the follower end the fence with the fenced member's vote broke safety in `run_isolated_leader_outlives_the_fence`. The follower cannot tell a failed leader from one that is cut off, and which later relies on the fence to win without the newer entries.
- **What a fix needs.** Five replicas, or no fencing, which lets a second member restart while one is down.
- **Why it is a limit.** Take two executions. In the first, the leader has failed. In the second it is cut off, and relies on the committed fence to win later with the follower's vote alone. The two survivors see the same messages in both, so a rule that elects in the first also elects in the second, as attempt 3 did. Only an administrator knows which it is.
- **Safest behaviour.** After 2 s without a leader, each survivor's status says to start the absent member or, if its disk is lost, to run `cerise region recover`. It showed no action before.
- **Test.** `tests/raft/test_absence.py::test_status_names_the_recovery_if_the_leader_fails_while_a_fenced_member_downloads`.
