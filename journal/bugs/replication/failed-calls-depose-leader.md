# Failed calls deposed a leader

Found by a developer (a model) with `benchmarks.stored_shifts`. With 200 million shifts, 1,500 site daemons' listings caused 35 elections and 288,000 late decisions in two minutes.

- **Cause:** Each failed call left a reference cycle of about 50 objects, through its error's traceback. A call that had waited outlived the young collections, so a full one freed thousands at once, in 95 to 182 ms.
- **Fix:** An error is passed on without its traceback, and a caller's frame drops its future. Queries also [start only as fast](../../query-isolation.md) as the loop has time for them.
- **A bug of the first fix:** It used `copy.copy`, which calls the error's constructor with its message. So a query that raced with a merge, and got `UnreadableFileError`, ended the leader.
  The benchmark showed only a long outage at the next fault, and now fails if a node does.
- **Wrong guesses:** Page faults, and the scans' CPU time. A profile showed only the query threads.
- **Cost:** A query starts up to 10 ms later while the loop is in Python for over a third of the time.
- **Test:** `tests/reservations/test_query_isolation.py`.
