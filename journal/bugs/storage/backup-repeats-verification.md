# A backup and a recovery read the whole store more often than needed

**Found** by a developer (a model), by reading. It has no tester's case.

**How it showed.** In a test, a backup whose log was compacted during three attempts verified every sealed file four times. `cerise region recover` verified its
source, and then again while it froze it. At nine days of the rated load, one such pass reads 290 GB, and during a recovery the region is down for it.

**Cause.** Each attempt of `create_backup` checked the files' contents before it checked that the log continues the snapshot. After a pass of many minutes, the next attempt
had more new files to copy, and so a greater chance to fail the same way.

**Fix.** The attempts check only the log and the files' sizes. The contents are verified once, afterwards, and not at all for a frozen copy.

**Test.** `test_backup_verifies_each_file_once_although_its_log_was_compacted` and `test_verifying_and_freezing_a_copy_reads_each_sealed_file_once`.

**Cost.** A backup fails at once for a corrupt file, where a later attempt might have found it repaired. A recovery from a disk still reads that disk once.
