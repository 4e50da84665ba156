# One site's batches make a failover late for the others

KR43, recorded by developers (models) in [a review](../../consensus-review.md) and in measurements. Fixed.

- **Real runs.** Real processes had two regions at 1,000 requests a second for 10 s, on four cores that other work also used. Two runs without the trigger had no late request of 10,000, and an acceptance p99 of 89 and 121 ms. Beside 10,000 lookups a second, 57 were late and the p99 was 188 ms, which was not traced. Beside 10,000 plain requests a second, a paused leader made none late. The elections under unfit searches were not tried again.
- **Cause.** Three full entries, each within a second of the last, count as a backlog and raise the election timeout to 256 ms. In the simulator, after three batches of 4,096 requests, another site's decision took 334 ms across a failover. After batches of 1,000 it was timely.
- **Considered.** Counting only consecutive full entries: a site can send those too. Removing the rule brings back [elections under overload](../../overload.md). A follower could time its own
  applying, but most of a leader's work is elsewhere.
- **Fix.** The size of entries no longer matters. When a leader's timer is late and its process was on a processor for 75% of the time, its Appends ask the followers to wait
  twice that delay longer, for 1 s and up to 256 ms in all. A paused or starved leader uses no processor time, so stalls still [leave the timeout alone](../../fixed-election-timeout.md).
- **Limits.** The first long step is not covered. A leader of release 0.4.0 reports no delay to upgraded followers.
- **Tests.** `test_failover_is_timely_beside_a_site_that_sends_batches`, and `test_long_steps_depose_only_a_leader_that_was_not_working`, with steps that grow from 20 to 160 ms.
