# A whole snapshot kept a replica's corrupt files

Case `corrupt_shared_files_cause_restart_loop`, found on real processes by an independent tester (a model). After one event that corrupted 20 files, a replica that had once been refilled exited two or three times instead of once.

- **Cause.** A download kept each stored file with the leader's name and size, unread. Only the file that had caused the exit was set aside.
- **Fix.** A member whose snapshot lacks a file verifies the files that it would keep, once for each installation.
- **Only considered.** Setting aside the known corrupt files at the exit misses those that nobody has read yet.
- **Test.** `tests/raft/test_shared_files.py`.
- **Cost.** That member reads the shared files once before it rejoins. The time was not measured.
