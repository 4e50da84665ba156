# A revocation that reached no node reported success

Case `access/unpublished_revocation_reports_success`, found by an independent tester (a model).

- **Symptom:** With every node stopped, `token revoke` and `member apply` exited with 0, and the token worked after the start.
- **Cause:** The message promised gossip, but the authority runs no server.
- **Fix:** The commands exit with 4 unless a running node or a node directory stored the change. A first approval revokes nothing, and still exits with 0.
- **Cost:** An offline authority's commands now exit with 4.
- **Test:** `tests/cluster/test_revocation_commands.py::test_change_that_reaches_no_node_fails`.
