# An encrypted backup made decisions late

Found by a developer (a model) with `benchmarks.stored_shifts`. With 0.6 GB, 987 and 2,044 decisions were late in two runs, against none for a plain backup. No loop had stalled, and all replicas shared the disk.

- **Cause:** The archive was written to the page cache and synced once, so the logs' writes waited behind all of it. An extraction left its files unsynced too.
- **Fix:** Both write synchronously in steps of 1 MiB, as a plain backup does.
- **Cost:** A verification now writes its temporary files to the disk. An archive's mode is 0600. One on standard output is still the shell's to write.
- **Test:** `tests/cluster/test_backup_archive.py`.
