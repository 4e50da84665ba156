# A read error stops every replay that needs the page (open)

A lead from an independent tester (a model), confirmed with an injected `EIO` in one function and not on a real disk.

- **Cause.** `SealedFile.discard_corrupt` sets a file aside only if it reads a wrong page. After an I/O error the replica exits and keeps the file, so a bad sector stops the next start too.
- **Rejected.** Setting the file aside after `EIO`. A passing error on shared storage would then remove an intact file from every replica. A safe fix keeps the file until a peer's snapshot has replaced it.
- **Remedy.** Move that replica's data away. The others serve meanwhile.
- **Test.** `tests/reservations/test_read_errors.py`, expected to fail for `EIO`
