# An interrupted `member apply` could not be repeated

Case `operations/interrupted_apply_cannot_repeat`, found by an independent tester (a model).

- **Symptom:** Every repetition, and `token revoke`, failed on a node directory without a manifest.
- **Cause:** The manifest was distributed only when it changed.
- **Fix:** It is distributed on every run, and publishing skips an incomplete directory.
- **Cost:** None.
- **Test:** `tests/cluster/test_revocation_commands.py::test_repeated_apply_completes_a_node_directory`.
