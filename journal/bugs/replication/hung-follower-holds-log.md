# A follower with a hung disk made the leader keep 16 GiB of log

A lead from an independent tester (a model), reproduced in the simulator. The manual says 1 GiB.

- **Cause.** The larger limit for a follower that is catching up applied to any follower that responded.
- **Fix.** It applies only while the follower acknowledges new entries, at least every 2 s (8 s among aggregators).
- **Test.** `tests/raft/test_transfer.py::test_follower_with_a_hung_disk_holds_back_no_more_log_than_an_absent_one`
