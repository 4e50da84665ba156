# A revocation that reached only copies of nodes reported success

`remote_keys_revocation_reports_success`, found by an independent tester (a model). After `init --generate-remote-keys` the command exited with 0, and the token still curtailed a line.

- **Cause.** The authority's copies of remote nodes' directories counted as nodes that store the change.
- **Fix.** A directory counts only if its node has a local host and its key is not revoked. A corrupt directory no longer stops the publication to the others.
- **Cost and limits.** A stopped cluster on other loopback addresses than 127.0.0.1 gets exit code 4, although its directories have the change.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_copies_of_remote_nodes_do_not_count_as_stored`
