# A node at the limit dropped a reported revocation

KT37, found by a review of the code (a model). The command exited with 0.

- **Cause.** Only the command's own directory was checked against the limit of 2,000.
- **Fix.** The command fetches the nodes' entries first, and afterwards checks that each node that it reached has the new one. A repeated command reuses its entry.
- **Cost and limits.** The limit stays. An unreached node that filled up with other entries meanwhile still drops it.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_revocation_that_a_full_node_drops_is_an_error`
