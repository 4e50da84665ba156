# A batch of long cancellations blocked every replica of a region

`cancellation_batch_stalls_region`, found by an independent tester (a model). One site cancelled 4,000 shifts of 47.5 hours on a line in 32 interfaces. Each loop stood still for 0.4 s, and there were elections.

- **Cause.** The leader charged only reservations, and only for one counter. Cancellations, timeouts and the peers' messages were bounded by count. A release was also booked with one call for each interval.
- **Fix.** `capacity/work.py` estimates each from its intervals and counters. A cancellation, acknowledgement or replacement is charged for the row that it ends, and waits in the queue of expensive requests.
  A sender ends a frame by cost, because its receiver cannot split one. The receiver takes frames and deferred messages by cost, and so does a slice of commands. No replicated rule changed.
- **Options only considered.** Charging every cancellation for the longest window needs no lookup, but limits a region with 32 interfaces to about 1,300 a second.
  A bound in the stage that reads rows would know each cold row, but needs a second token bucket.
- **Cost.** The leader looks up the row of each release once more. A row that is only in a file counts as 12 hours on all of the region's interfaces.
  Such a batch now takes seconds, and its site repeats what is rejected as `overloaded`.
- **Not bounded.** Cancellations whose reads end together, and the entries that a lagging follower applies in one step, which are limited by their bytes.
- **Tests.** `tests/reservations/simulation/test_step_costs.py`
