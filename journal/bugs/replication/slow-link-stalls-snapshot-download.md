# A snapshot download collapsed on a slow link

`storage/slow_link_stalls_snapshot_download`, found by an independent tester (a model). At 0.6 MB/s, a wiped replica received 70 MB in 120 s and stored 2.9 MB of a 6.2 MB snapshot.

- **Cause.** A chunk request was repeated every 0.25 s, and the leader answers each copy. Once a chunk took longer, the copies delayed the next chunk and multiplied.
- **Fix.** The timeout doubles at each retry, and is otherwise three times the response time of the last full chunk that was requested only once. A new leader or snapshot resets it.
- **Cost.** After an outage of the link, a region's download resumes up to 8 s later.
- **Test.** `tests/raft/test_transfer.py::test_download_on_a_slow_link_repeats_few_chunks`
