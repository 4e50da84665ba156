# A corrupt file made a running node ignore revocations

`unparsable_file_keeps_revoked_token`, found by an independent tester (a model). A gateway with a flipped bit accepted a revoked token. A flip that raised `revision` hid later manifests.

- **Cause.** An update was merged with the files, not with the verified state in memory.
- **Fix.** A node keeps its signed manifest in memory, and serves that to peers. Before each update and each periodic pull it rewrites files that are corrupt, missing or behind.
- **Cost and limits.** Two file reads for each pull.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_running_node_repairs_a_corrupt_file`
