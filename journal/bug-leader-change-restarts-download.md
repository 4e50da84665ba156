# A change of leader restarts a snapshot download

KR29, and `storage/slow_link_stalls_snapshot_download --elections`, found by an independent tester (a model). It is open. With a new leader every 4 s, a wiped replica received 169 MB in 122 s without completing a snapshot of 15.5 MB.

- **Cause.** Replicas' files differ, and a download adopts each leader's offer.
- **Fix.** None was built. The replica would have to keep fetching from the former leader, while the new one retains the log after that snapshot.
- **Cost and limits.** The refill ends once one leader lasts for a whole download. Until then the region has one replica fewer.
- **Test.** `tests/raft/test_open_bugs.py::test_download_survives_changes_of_leader`, an expected failure.
