# An open client kept its lock on a deleted file

Case `deleted_lock_frees_running_shift`, found on real processes by an independent tester (a model). After the state directory was deleted, a listener freed a newly booked shift under a running load.

- **Cause:** The client checked only that its descriptor was open.
- **Fix:** Each request checks the file's link count, and locks all sites again in a new file. That left an idle client's earlier shifts without a lock, so a client also locks the directory, which cannot be deleted without the entries. The file stays, because a network file system does not share a directory's locks.
- **Cost:** One `fstat` for each call that requests shifts, and a second descriptor for each client.
- **Test:** `test_request_locks_every_site_again_after_the_directory_is_deleted` and `test_idle_requester_keeps_its_shift_after_the_lock_file_is_deleted` in `tests/client/test_request_log.py`.
