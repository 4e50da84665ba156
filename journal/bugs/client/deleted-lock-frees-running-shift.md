# An open client kept its lock on a deleted file

Case `deleted_lock_frees_running_shift`, found on real processes by an independent tester (a model). After the state directory was deleted, a listener freed a newly booked shift under a running load.

- **Cause:** The client checked only that its descriptor was open.
- **Fix:** Each request checks the file's link count, and locks all sites again in a new file. Still open, as an expected failure: until that request, the client's earlier shifts have no lock. A lock on the directory was only considered: a network file system does not share it.
- **Cost:** One `fstat` for each call that requests shifts.
- **Test:** `test_request_locks_every_site_again_after_the_directory_is_deleted` in `tests/client/test_request_log.py`.
