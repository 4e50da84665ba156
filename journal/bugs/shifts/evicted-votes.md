# Other operators' refusals evicted a flexible request's votes

Case `evicted_votes_starve_flexible_request`, found on real processes by an independent tester (a model). With 12,000 refusals of another operator between its retries, a request for a sink got `contended` for the same full start six times.

- **Cause.** A source [remembers votes](../../quota-refusals.md) in one table of 512 buckets of 8, and evicted the oldest. A sink has no hint, so only that table leads to a later start.
- **Fix (version 7).** The victim is an expired vote, or else the oldest of the operator with the most in the bucket. The table has 4,096 buckets.
- **Test.** `tests/reservations/test_hint_bounds.py`, with up to 120,000 refusals.
- **Cost and limits.** Up to 786 kB in each snapshot instead of 98. An operator's own sites still evict each other's votes, by calculation after about 30,000 refusals between two retries,
  and so do eight operators that are all refused at that rate.

| Option, only considered | Why not |
| --- | --- |
| Hints for sinks | A region can have 4,096, and a private sink's offer must not reach other operators |
| Room for all votes | 60 s at the rated load are 36 MB in each snapshot |
| One vote for all sites | The floods differ in power and duration, which are part of the key |
| The source tries the next start itself | A second round trip within the deadline, and attempt numbers in holds and recoveries |
