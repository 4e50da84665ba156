# A leader read an entry that it had just compacted

- **Found** by seed 7600551 of the `liveness` simulation, one of about 1,500 new seeds. The simulated disk lacked the entry that the leader asked for.
- **Cause.** Sending notices that a follower's next entry is compacted, and offers a snapshot. Reads for followers used to start right after it. In the compiled step they start
  with the storage effects, which come first. So a compaction that overtook a follower was followed by a read of the dropped entry.
- **Effect.** By reading, the real log store raises a `StorageError` once that entry's segment is retired, which stops the leader. No entry is lost. This was not run on real processes.
- **Fix.** A read starts only for an entry after the log's base. Restoring the old order (considered only) would leave the same hidden dependency.
- **Test.** `test_leader_reads_no_entry_that_a_compaction_has_just_dropped` in `tests/raft/test_transfer.py`.
