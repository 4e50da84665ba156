# A restarted replica could not rejoin while another one's disk hung

KR24, found by a review of the journal and documents (a model). Fixed, first for a follower's restart and then for elections.

- **Cause.** A `Rejoin` had to be committed by both other members, and one of them could not write.
- **Fix.** After the disk stall time, the leader of three has the third member confirm its term, as for a read. That shows that the leader has every committed entry, and that no earlier incarnation voted in a later term. A second entry then admits the member without a commit. This never ends a fence, on which the third member may rely.
- **Cost.** The group commits nothing for that time: 1 s in a region, and 5 s for aggregators.
- **Second cause.** A member with a hung disk cannot store a new term, so it never voted, and a restarted leader's group needs every vote.
- **Second fix.** After the disk stall time it votes in memory. That vote counts only if every member votes and most votes are durable. Every running process then knows the term. One that forgets it has restarted, and counts again only through a later leader, or in an election that includes a member which remembers the term. It acknowledges no entry of that term, so it can forget none.
- **Found while testing.** In 2 of 2,639 simulated restarts no leader was elected: a hung member refuses every candidate if it alone has an unwritten entry. It now compares only its durable or committed entries, and none of 2,991 failed. Another 879 runs with random faults beside hung disks had 2,666 such elections and no violation.
- **Limit.** The candidate and the hung member both need this release. Release 0.3.0 reads the vote as a refusal, so it needs no activation.
- **Tests.** `tests/raft/test_fencing.py::test_member_rejoins_beside_a_hung_disk`, and `tests/raft/test_absence.py::test_group_elects_a_leader_after_its_restart_beside_a_hung_disk` with the three tests after it.
- **A hung disk beside a fenced member** was given up here, and [fixed later](../../second-restart.md#a-hung-disk-beside-a-fence).
