# A change of leader restarted a snapshot download

KR29, and `storage/slow_link_stalls_snapshot_download --elections`, found by an independent tester (a model). With a new leader every 4 s, a wiped replica received 169 MB in 122 s without completing a snapshot of 15.5 MB. It now takes 15.9 MB and 14 s.

- **Cause.** Replicas' files differ, and a download adopted each leader's offer.
- **Fix.** A download stays with its source, whose snapshot is committed whoever leads. It changes source after a connection reset, a wrong checksum, or a silence as long as the source has been sending, at most 20 retry intervals. A former leader announces its later snapshots in a `ChunkResponse`, which release 0.3.0 ignores.
- **Cost and limits.** A silent source delays a download by up to 5 s, or 20 s for aggregators. A second download follows if the new leader has compacted its log beyond that snapshot.
- **Tests.** `tests/raft/test_transfer.py::test_download_survives_changes_of_leader` and the three after it
