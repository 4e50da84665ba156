# An archive on `/dev/stdin` was not an archive file

`archive_from_pipe_has_wrong_error`, found by an independent tester (a model). A mistyped path got the same error.

- **Cause.** The link was resolved to a name that does not exist, and a missing path was taken for a directory.
- **Fix.** The path of an archive to read is not resolved, and a missing one is reported as missing.
- **Cost.** None.
- **Test.** `tests/cluster/test_backup_archive.py::test_archive_opens_from_a_pipe_with_keys_of_several_types`
