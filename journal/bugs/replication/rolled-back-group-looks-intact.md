# A group whose machines were rolled back looks intact

Superseded by [the cold start](../../cold-start.md) for regions, whose peers are the outside counter.

KT41, found by a review of the journal and documents (a model). It is given up, because no fix within the group is possible. With every disk put back to an earlier copy, the group elects a leader without a committed entry.

- **Cause.** The disks are exactly as they were at that time, so nothing within the group can show the loss. The same holds for an operator's memory snapshot, which the test does not cover.
- **Why no fix exists.** Take two executions. In one, every machine loses power at time T and restarts later. In the other, the group commits an entry after T, and every disk is then put back to its copy from T. The members start with identical disks and clocks. The first group must serve without an administrator, and the second must not.
- **What a fix needs.** A counter outside the rolled-back machines that every commit advances.
- **Until then.** The group serves its old state unless a peer knows better: other regions [halt their streams](../recovery/rollback-loses-limit-undetected.md), and operators [refuse an older model](../rounds/restart-accepts-older-model.md). KT41's corrupt last block is [fixed](corrupt-last-block-loses-limit.md).
- **Test.** `tests/raft/test_open_bugs.py::test_group_whose_disks_were_rolled_back_elects_no_leader`, an expected failure.
