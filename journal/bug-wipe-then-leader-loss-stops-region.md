# A region stops if its leader fails while a wiped replica refills

KR28, found by a review of the journal and documents (a model). It is given up for a fenced replica, after three attempts. An independent tester (a model) showed that the first was no fix (case `leader_loss_during_refill_stops_region`). The region decides nothing until the leader returns, and loses nothing.

- **Cause.** One of three members is fenced 0.2 s after its process ends, which is less than a real restart takes. Its `Rejoin` is appended only once it holds the fence, so its vote does not count during the download.
- **Attempt 1, kept.** A vote counts if the candidate knows the voter's `Rejoin` to be committed. That helps only a member that was not fenced. Its test passed because it restarted the member in zero time. The new leader commits nothing until the download ends.
- **Attempt 2.** Appending the `Rejoin` before the download passed the test. But it lost a committed entry in `run_fenced_member_recovers_by_earlier_rejoin`, and brought back [the stop after a planned restart](bug-planned-stop-ends-fence-too-early.md).
- **Attempt 3.** Letting the follower end the fence with the fenced member's vote broke safety in `run_isolated_leader_outlives_the_fence`. The follower cannot tell a failed leader from one that is cut off, and which later relies on the fence to win without the newer entries.
- **What a fix needs.** Five replicas, or no fencing, which lets a second member restart while one is down.
- **Test.** `tests/raft/test_absence.py::test_group_elects_a_leader_while_a_wiped_member_downloads`, an expected failure with 1 s between the wipe and the start.
