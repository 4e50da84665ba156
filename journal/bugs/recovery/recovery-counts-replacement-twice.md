# A recovery counted a replacement twice on an export interface

Case `recovery_counts_replacement_twice`, found by an independent tester (a model). A shift and its unacknowledged replacement left by different lines. After the source's recovery, their interface showed 600 of 400 MW, and refused what fitted.

- **Cause.** Two peers report the two shifts. A rebuild pairs them when the replacement arrives, and only if the replaced shift has arrived before.
- **Fix.** After each rebuild, the leader of a region with an export interface searches for such pairs, with the scan of a [recount](../../background-recounts.md), and commits them (cluster version 7).
- **Only considered.** Pairing the replacement with the empty row of its replaced shift, which would change the order of a rebuild's transitions.
- **Cost.** One background scan of the unfinished shifts. Until it ends, the two still count as their sum.
- **Test.** `test_recovery_pairs_shifts_that_leave_by_different_lines`
