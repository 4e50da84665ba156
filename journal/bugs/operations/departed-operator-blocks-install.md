# A departed node's directory blocked `member install`

Case `access/departed_operator_blocks_install`, found by an independent tester (a model).

- **Symptom:** The machine's new node got no certificate.
- **Cause:** Every directory had to be in the manifest.
- **Fix:** Directories of nodes that have left are skipped.
- **Cost:** None.
- **Test:** `tests/cluster/test_revocation_commands.py::test_install_skips_the_directory_of_a_departed_node`.
