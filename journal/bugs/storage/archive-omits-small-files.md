# An encrypted backup was empty if TMPDIR was unusable

Case `archive_omits_small_files`, found by an independent tester (a model) in [the fix for a full disk](archive-fills-node-disk.md). No release has it.
With `/tmp` full or read-only, an operator's archive exited with 0, verified and restored, but lacked its files.

- **Cause.** `tempfile.gettempdir` raises `FileNotFoundError`, which the copy took for a file that the running node had deleted.
- **Fix.** A file is skipped only if it is really gone, and `TMPDIR` is looked up only when a copy needs it.
- **Cost.** None.
- **Test.** `test_archive_without_a_usable_tmpdir_is_complete_or_fails`
