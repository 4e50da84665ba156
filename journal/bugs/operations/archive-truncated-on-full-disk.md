# An archive whose last write failed was recorded as a backup

Case `archive_truncated_on_full_disk`, found by an independent tester (a model). The destination filled within the archive's last two pages.
The command succeeded, and `verify-backup` then failed with a decryption error.

**Cause.** `pyrage.encrypt_io` buffers its output and never flushes it. The buffer's destructor makes the last write, and discards the error.

**Fix.** pyrage gets a writer that keeps the first error of any write, and raises it afterwards. Decryption has the same destructor, but writes to a pipe
whose reader checks the tar file and every checksum.

**Test.** `test_archive_whose_last_write_fails_is_an_error` fails the last write, for seven sizes, since only a last chunk below 8 KiB is buffered. No cost was measured.
