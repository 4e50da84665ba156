# A replaced node's directory blocked the others

`replaced_node_blocks_install`, found by an independent tester (a model). `member install MACHINE` installed nothing.

- **Cause.** Directories were selected by name, also by `cluster start`.
- **Fix.** Both skip a directory whose key is revoked.
- **Cost and limits.** None.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_directory_of_a_replaced_node_is_skipped`
