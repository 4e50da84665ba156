# A restore that was killed and repeated succeeded without `signing.key`

Case `repeated_restore_drops_files`, found by an independent tester (a model), in 2 of 8 kill points of a restore into a mount point.

**Cause.** Once `node.json` had moved up, the repetition took the directory for a complete one and restored only `data`. It also deleted the unfinished copy, by which a node detects the interruption.

**Fix.** The restore makes the node's own check first. **Test:** `test_repetition_of_an_interrupted_restore_is_refused`. No cost.
