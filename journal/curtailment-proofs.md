# The first revocation of a large curtailment

## Problem
A limit above 0 [read its victims twice](curtailment-steps.md) before it revoked one: 82 to 94 s of CPU time for half of 200 million shifts. A line that has failed stays overloaded meanwhile.

## The limit
The rule is: from the oldest shift on, keep each that fits. The newest shift stays if one old shift is larger than the excess, or if the old ones go for another interval.
The ledger's sums cannot tell those cases from the usual one. So an exact answer must read back as far as the excess reaches, or have further aggregates: of the sizes and of the windows.
With those, a few pages suffice for the first victim. A region then revokes 50,000 shifts a second and reads about 1.5 million, so a thirtieth of the victims keeps it busy until the rest are known.

## Options
All but the last were only considered.

| Option | Result |
| --- | --- |
| Revoke the newest at once, and be exact only near the cutoff | Revokes millions that fit after one large old shift |
| Read the running interval from the oldest, and prove victims by the shifts that they dominate | No new data. But 19 million shifts run at once in the benchmark's store, so 5 to 10 s |
| Simulate an hour with lower and upper bounds of the kept load | Settles nearly all running shifts, but reads three times as many |
| Sums by window in the ledger | Exact and small. But it is replicated state, costs each request a cache miss, and lacks the shifts from before the upgrade |
| The maximum power and length in each file's zone | A new file format, and one long shift disables it |
| Sums by window for each file | About 0.5 MB for each of up to 700 files |
| **One table of upper bounds for each replica, derived from its files** | Below |

## Design
`store/load_bounds.py` sums the accepted rows by direction, end, length and size class. Maintenance adds each new file once, and a merged file inherits that. Nothing is subtracted, so copies and cancellations
only loosen the bounds. They are saved beside the search index, and no snapshot or peer knows them. A scan adds the tables and the few files that are not covered yet.

`leader/victim_proof.py` has the argument. It needs the pivot interval's shifts from the newest, in exact order of rank, and only for as long as its excess is above the load that leaves some window.
The pivot is the first exceeded interval in which anything can be proven. Its steps alternate with those of the two passes, which now continue while commands are waiting.
When the passes end, the waiting commands are dropped, and the last pass finds what a new view still has. An election loses no revocation, and the new leader's proof continues at the same rank.

Separately, the passes now treat each interval by itself. The first stops reading an interval once its older shifts fit, and the second once it is full.

## Results
The store of `benchmarks.stored_shifts` with 200 million shifts, of which 70% start within 90 minutes of their booking. The scan ran alone, with a warm page cache.
Times are its thread's CPU time, from one run each on a busy machine.

| Limit | Victims | First victims before, s | With the proof, s | Passes by interval, without the proof, s |
| --- | --- | --- | --- | --- |
| 99.9% of the load, for an hour | 42,381 | 8.5 | 0.05 | 0.5 |
| 97%, for an hour | 1,294,947 | 13.5 | 0.05 | 3.9 |
| 97%, for ever | 3,062,640 | 32.1 | 0.07 | 12.6 |
| 50%, for an hour from five hours ahead | 947,594 | 0.5 | | 0.6 |
| 50%, for ever | 9,473,532 running, of more | 82.4 | 0.07 | 76.1 |

The old and new passes found equal counts and checksums of victims. At 50% the proof found 3,253,577 of the running victims, which last for 65 s. At 97% for ever it found 59,381 of 568,325. None was wrong.
The longest step took 0.56 s. The bounds had 13,236 records and 67 kB on disk. Building them took 0.11 s for each million rows.

A real cluster on that store had 13 processes on three cores, and no other load. Its replicas covered their files in 103 s. A limit of 7,000 MW under a load of 390,000 MW was then followed by
a revocation after 0.28 s, and by 15,000 a second, without an election and in 0.9 GB. The call was answered after 20 s, with the lower bound 1: its count still awaits the passes for 64 steps.

Naive models agreed in 1,500 seeds of the proof alone, and in 870 with state machines, seals, replacements, weights and elections.
Six parts of the proof were removed one at a time. Tests failed for three, and the other three each got a test.

## Wrong guesses
- **That an interface's weights are at most 1.** They reach 10, so the bounds are multiplied. Reading the topology's limits showed it before any test did.
- **That the first pass could prove victims on its way.** The newest 30 minutes of that store have no running shift.
- **That reading an hour costs an hour's victims.** The passes read every exceeded interval back to the oldest victim of any.

## Left
- A new leader reads the revoked range again before it finds the next victim. After 600,000 revocations on those three cores, that took 10 to 15 s. [Checkpoints](curtailment-checkpoints.md) have since ended that.
- The short running shifts wait for the two passes. Revocations pause if the proven ones run out first, as at 97%.
- Nothing is proven while over 8 million unfinished rows are not covered, after an upgrade or a wipe. Each snapshot covers 8 million more.
- Cancelled long shifts stay in the bounds, and a sink has only those of its region's lines. With more such load than excess, only the longest windows or none are proven.
- A proven victim may be older than one that goes later. A cancellation in between then spares the newer.
- Like the passes, the proof assumes that a region stores a decision no earlier than its source's time. A peer's clock that is ahead can misplace the shifts decided at a span's border (by reading).
