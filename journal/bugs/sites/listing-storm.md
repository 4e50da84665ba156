# Failed listings kept each other failing

Found by a developer (a model) with `benchmarks.stored_shifts`, beside the rated load. Once the listings of 1,500 site daemons were slow, about 200 failed in each second without end, with elections and late decisions.
At 20 million shifts that began with a leader's restart, and at 200 million at once.

- **Cause (by reading; the rate matches).** A call that takes half of its timeout closes its connection. The next connection reports a gap, so the site listed again within 10 s, instead of after its retry delay of 5 to 30 s.
- **Fix.** After a failed listing, a gap waits for the retry, whose delay doubles up to 20 to 120 s.
- **The fix is not enough.** With 200 million shifts at 4544c299, on 24 cores with tests on the other eight (one run each, from a copy without indexes):

  | Step | Daemons | s | Late | Elections | Failed listings |
  | --- | --- | --- | --- | --- | --- |
  | Idle | 1,500 | 60 | 175,395 | 16 | 2,617 |
  | Restart of the leader | 1,500 | 4.3 | 21,089 | 5 | 676 |
  | Idle | 1,500 | 60 | 91,644 | 14 | 1,213 |
  | Idle, in another run, beside the profiler and no tests | 1,500 | 30 | 120,727 | 8 | 1,692 |
  | Idle | 0 | 30 | 0 (p99 45 ms) | 0 | |

  Failures fell from about 200 a second to between 20 and 56, but the elections stayed, and each makes every daemon list again. No check was violated.
  In a profile of 15 s, the query threads were mostly in `scan_groups`, and all three replicas spent about half of the time in maintenance, mostly building the missing indexes.
  So this is the state just after an upgrade. Next: repeat it once the indexes exist, and find why a leader loses its term.
- **Later.** [The trace](../../query-isolation.md) found the causes of the elections, and [a slow call keeps its connection](slow-listing-closes-connection.md).
- **Only considered at first.** Keeping a connection that still answers pings. That changes the client's failover, which every call relies on.
- **Cost.** A site requests no shift until it has listed, so after three failures that can take two minutes instead of 30 s.
- **Test.** `tests/site/test_shift_watch.py`
