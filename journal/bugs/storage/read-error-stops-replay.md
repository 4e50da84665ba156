# A read error stopped every replay that needed the page

A lead from an independent tester (a model), confirmed with an injected `EIO` and not on a real disk.

- **Cause.** `SealedFile.discard_corrupt` set a file aside only if it read a wrong page. After an I/O error the replica exited and kept the file, so a bad sector stopped the next start too.
- **Rejected.** Treating `EIO` as corruption. At cluster version 4, a transient error on shared storage would make every replica discard its log.
- **Fix.** After `EIO`, `EBADMSG` or `EUCLEAN` the file is renamed to `*.unreadable`. A start that reads it whole, with the right checksum, uses it again. Otherwise it stays until a download or a [repair](corrupt-pages-stop-every-replay.md) has replaced the snapshot. A corrupt file is never used again, since it may have been corrupt when that checksum was computed.
- **Cost and limits.** The start reads that file once. Before cluster version 5, a replica that still cannot read it refuses to start, as it did before.
- **Tests.** `tests/reservations/test_read_errors.py`
