# A site's new token was already revoked

Case `access/reissued_site_token_is_revoked`, found by an independent tester (a model).

- **Symptom:** A token issued in the cluster directory, after a revocation in the node directory, got 401.
- **Cause:** The cluster directory never received the nodes' revocations, so the token had an old generation.
- **Fix:** The token commands first merge the revocations of the node directories inside theirs.
- **Cost:** None.
- **Test:** `tests/cluster/test_revocation_commands.py::test_new_site_token_outranks_a_revocation_that_only_the_nodes_have`.
