# After a leader change, the sites' listings never finished on a large store

Found by a benchmark on real processes with 200 million shifts. 1,500 sites with 14,000 shifts each listed within 10 s. Few listings finished, and the operators' own exports timed out too.

- **Cause:** A listing took 120 ms of CPU time in eight steps, and 71 ms even for a site without shifts. Each step could wait 2 s, which is a daemon's whole timeout, so the threads worked for callers that had left.
  An operator's own call shared its turn with all of its sites.
- **Fix:** A listing skips [the groups of other sites](../../call-costs.md), and such a site's takes one step of 90 ms with 220 kernel calls instead of 1,558. A site's new listing waits at most 0.5 s, and later steps 2 s.
  Sites have their own turns, and at most two of the three threads.
- **Only partly fixed:** With all nodes, the load and 1,500 listing clients on three cores, the operators' calls now finished, and about 15 listings a second. But 7,875 of 9,029 attempts failed, and nine
  elections in 77 s each started the listings again. Some requests of the load got no final answer. One thread for all sites gave 333 listings and eight elections, so that was dropped.
  One run each. Whether the elections remain with separate cores was not measured.
- **Considered:** Listing only the changes since the last listing. A recovery can undo changes, and not every change has a timestamp.
- **Cost:** During an overload, a site's listing fails sooner, and is repeated.
- **Tests:** `tests/reservations/test_query_scheduler.py` and `tests/reservations/test_export_costs.py`.
