# A full disk kept a revoked token valid

Case `access/full_disk_keeps_revoked_token`, found by an independent tester (a model).

- **Symptom:** A gateway with a full disk served a revoked token and a departed operator.
- **Cause:** A node adopted an update only by writing and rereading its file.
- **Fix:** After a failed write the node verifies and adopts the update in memory, and repeats the write before each pull. The command prints the node's error. Stopping the gateway was only considered: it needs no disk to serve.
- **Cost:** None.
- **Test:** `tests/cluster/test_revocation_commands.py::test_node_with_a_full_disk_adopts_an_update_and_stores_it_later`.
