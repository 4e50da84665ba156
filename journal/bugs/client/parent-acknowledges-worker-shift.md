# A parent acknowledged a live worker's shift while its callback ran

Case `connectors3/parent_acknowledges_worker_shift`, found on real processes by an independent tester (a model). 300 MW were freed under load, after the worker had made 330,000 other requests, or when the parent replaced the shift.

- **Cause:** An entry that the worker's table had evicted counted as no request. A replacement was acknowledged without the ownership check.
- **Fix:** A process holds a lock once it has evicted an entry, and then records the return of every callback. An owner that did not request the shift waits for that record. Replacements pass the same check as revocations.
- **Rejected:** An unbounded table, which needs the expiry of entries. Making a requester wait too, because every busy worker would then delay the others' own shifts. So if two processes request the same ID and only one evicts it, the other does not wait.
- **Cost:** A worker with evictions delays the acknowledgement of shifts without a known requester until its callback returns, plus up to a second. A shift that another process replaced holds its capacity until the owner's callback returns.
- **Test:** `tests/client/test_blocking_client.py::test_parent_waits_for_the_callback_of_the_requester`.
