# A dry run invalidated a backup

Case `operations/dry_run_invalidates_backup`, found by an independent tester (a model).

- **Symptom:** After `force-recover BACKUP` without `--confirm`, the restore refused the backup.
- **Cause:** The command leaves `node.lock`, and verification refused any added file.
- **Fix:** Verification ignores the lock file, which a restore never copies.
- **Cost:** None.
- **Test:** `tests/cluster/test_revocation_commands.py::test_lock_file_does_not_invalidate_a_backup`.
