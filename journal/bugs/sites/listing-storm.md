# Failed listings kept each other failing

Found by a developer (a model) with `benchmarks.stored_shifts`, beside the rated load. Once the listings of 1,500 site daemons were slow, about 200 failed in each second without end, with elections and late decisions.
At 20 million shifts that began with a leader's restart, and at 200 million at once.

- **Cause (by reading; the rate matches).** A call that takes half of its timeout closes its connection. The next connection reports a gap, so the site listed again within 10 s, instead of after its retry delay of 5 to 30 s.
- **Fix.** After a failed listing, a gap waits for the retry, whose delay doubles up to 20 to 120 s.
- **Only considered.** Keeping a connection that still answers pings. That changes the client's failover, which every call relies on.
- **Cost.** A site requests no shift until it has listed, so after three failures that can take two minutes instead of 30 s.
- **Test.** `tests/site/test_shift_watch.py`
