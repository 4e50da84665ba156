# One site's batches make a failover late for the others

KR43, recorded by developers (models) in [a review](consensus-review.md) and in measurements. Open, and no fix was built.

- **Real runs.** Real processes had two regions at 1,000 requests a second for 10 s, on four cores that other work also used. Two runs without the trigger had no late request of 10,000, and an acceptance p99 of 89 and 121 ms. Beside 10,000 lookups a second, 57 were late and the p99 was 188 ms, which was not traced. Beside 10,000 plain requests a second, a paused leader made none late. The elections under unfit searches were not tried again.
- **Cause.** Three full entries, each within a second of the last, count as a backlog and raise the election timeout to 256 ms. In the simulator, after three batches of 4,096 requests, another site's decision took 334 ms across a failover. After batches of 1,000 it was timely.
- **Considered.** Counting only consecutive full entries: a site can send those too. Removing the rule brings back [elections under overload](overload.md). A leader could report its real backlog instead, which changes the failure detector and needs measurements under overload.
- **Test.** `tests/reservations/simulation/test_open_latency_bugs.py::test_failover_is_timely_beside_a_site_that_sends_batches`, an expected failure at 4,096.
