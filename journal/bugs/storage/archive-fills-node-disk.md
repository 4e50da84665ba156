# An encrypted backup filled the node's disk

Cases `archive_fills_node_disk` and `operator_archive_needs_half_the_disk`, found by independent testers (models). While another replica was down, or on an operator whose disk was 60% full, the scheduled backup wrote until the disk was full, and failed.

- **Cause.** An archive is assembled in `data`. Only snapshot files were links. The whole log, the checkpoints and the history were copied, and nothing checked the free space.
- **Fix.** A backup omits the segments before its snapshot. An archive links every file of `data` that a node replaces only by renaming, and fails if one is changed in place meanwhile.
  A copy that would use the reserve goes to `TMPDIR` if that is another disk with room, and is otherwise refused before it is written.
- **Only considered.** Streaming the history under a read transaction. Hashing the file closes a descriptor of it, which drops SQLite's lock in that process.
- **Failed attempt.** At first every file of up to 1 MiB was copied without a check. A model's chunks have exactly that size, so a tester filled an aggregator's disk (`aggregator_archive_fills_disk`).
- **Wrong guess.** The first check of the links read the staged paths, which a rename had already moved, so it could not fail.
- **Cost.** With a full disk, an operator's readings lie unencrypted in a private directory of `TMPDIR` during the backup.
- **Tests.** `test_archive_copies_nothing_into_the_reserve`, `test_archive_takes_no_space_from_a_disk_that_is_below_its_reserve`, `test_backup_omits_the_segments_before_its_snapshot`
