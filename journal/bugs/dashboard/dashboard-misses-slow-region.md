# The dashboard said "Healthy" beside a slow region, or blamed its source

Found by an independent tester (a model) in a browser, without a case script. It showed with requests 8 s apart, and on a page that was just opened.

- **Cause.** The page knew only the gateways' response counters since it was opened. Without a failed request in that window nothing showed, and a `timeout` names no region.
- **Fix.** An idle region commits twice a second. When its status is read, a replica times its next entry: the commit on a leader, the write on a follower. It reports the lesser of two results, and each stream's round trip.
  The page takes the greater of the leader's time and the median. Half of `prepare_timeout_ms` is slow, and all of it an outage. Timeouts are blamed on a slow or leaderless peer.
  A gateway also reports its counters of 15 s ago.
- **Failed attempts.** Timing only the leader: with writes of 1.2 s, leaders resigned every 3 s, and each new one had no result. Dropping a source's timeouts from its outage when a peer is slow: with 1.2 s of a timeout of 1.5 s
  every shift failed, and the banner said only "Degraded".
- **Only considered.** A probe entry, which would change the log whenever somebody looks. The histogram of commits, which counts only entries with requests.
- **Cost.** While a page is open, each replica polls two numbers 100 times a second. A gateway copies its counters once a second. Neither was measured. The new fields are optional, so a replica of 0.5.0 reads as fast.
- **Tests.** `tests/dashboard/test_responses.py`, and `test_prepared_states.py`
