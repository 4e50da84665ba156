# A restarted replica could not rejoin while another one's disk hung

KR24, found by a review of the journal and documents (a model). It is fixed for a follower's restart, and open if an election is involved.

- **Cause.** A `Rejoin` had to be committed by both other members, and one of them could not write.
- **Fix.** After the disk stall time, the leader of three has the third member confirm its term, as for a read. That shows that the leader has every committed entry, and that no earlier incarnation voted in a later term. A second entry then admits the member without a commit. This never ends a fence, on which the third member may rely.
- **Cost.** The group commits nothing for that time: 1 s in a region, and 5 s for aggregators.
- **Open.** A member with a hung disk cannot store a new term, and so neither votes nor responds in it. The group still stops if the leader restarts, or has changed since the disk hung. A fix needs votes that are not durable. Their safety is [unproven](raft-recovery.md), and none was built. Five members have no such rule.
- **Tests.** `tests/raft/test_fencing.py::test_member_rejoins_beside_a_hung_disk` and `tests/raft/test_absence.py`. `tests/raft/test_open_bugs.py::test_group_elects_a_leader_after_its_restart_beside_a_hung_disk` is an expected failure.
