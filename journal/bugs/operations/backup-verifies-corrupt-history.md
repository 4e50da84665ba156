# A corrupt history was backed up and verified

Case `backup_verifies_corrupt_history`, found by an independent tester (a model), who zeroed one block of `history.sqlite3`. Backup, verification and restore all succeeded,
so the last intact backup would have aged out without an alert.

**Cause.** SQLite's backup copies pages without reading their structure, and the digests were computed from that copy.

**Fix.** Each copied database must pass `PRAGMA quick_check`. The ledger and the checkpoints are not checked here: the node verifies them when it reads them, and gets them again from its peers.
A changed byte inside a blob of readings remains undetected, since the store has no checksums.

**Test.** `test_corrupt_database_gives_no_backup`. The cost is one more read of each database, not measured.
