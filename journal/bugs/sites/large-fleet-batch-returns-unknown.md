# A batch for 10,000 sites returned `unknown` on a healthy cluster

Case `large_fleet_batch_returns_unknown`, found on real processes by an independent tester (a model). At least 9,475 results were `unknown` after 10 to 13 s, while all shifts were booked.

- **Cause:** All sites connected and requested at once. One iteration of the event loop then took seconds, which each site took for a silent gateway.
- **Fix:** They start in groups of 200. The next group starts when the previous one has finished, or after 0.2 s. All 10,000 were accepted in 9.1 s (one run, on two cores that the cluster shared).
- **Only considered:** A semaphore would multiply the timeout by the number of groups during an outage.
- **Cost:** Each group has its own timeout, so in an outage such a batch returns up to 10 s later, and entering the client takes up to 10 s.
- **Test:** `tests/site/test_fleet.py::test_large_batch_connects_and_requests_in_groups`.
