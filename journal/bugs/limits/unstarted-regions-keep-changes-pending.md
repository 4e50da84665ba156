# Regions that had never started kept every line change `pending`

Found by a developer (a model). After `member apply` had added two regions to two, no limit was `applied`, and no refusal final, until one of them ran.

- **Cause.** A change needed the receipts of half of all listed peers, rounded up.
- **Fix.** From cluster version 7 it needs that half, or every peer that is known to have started, if those are fewer. A peer is known to have started once the log has its settings, or an epoch from its recovery.
  A peer that is down therefore still counts, and an addition never lowers the number.
- **Why it is safe.** Such a change is stored like one that was made just before the addition. A recovery and a cold start hear every peer, so neither relies on two halves that intersect.
- **Cost.** Until half of a region's peers have started, fewer than half store an `applied` change. A change that is `pending` at the activation stays so until the region's next change.
- **Tests.** `tests/reservations/test_line_replication.py`, and `tests/reservations/simulation/test_unstarted_regions.py`, which starts the new replicas one by one under partitions, and then recovers the owner from an old disk. 200 seeds lost no limit. With `applied` before any receipt, 8 of 40 did.

| Option, only considered | Why not |
| --- | --- |
| Count the regions that the manifest shows as joined | The log does not record joins, so an `applied` change would read `pending` again after one. Nodes on the authority's machine join at once |
| Half of the peers that have started | It lowers the number more than the bug requires |

**Wrong guesses.** The first rule counted only peers whose settings the log has. After a region's recovery from an empty disk, that missed the peers that were rebuilding too.
The first simulation passed with the old rule as well: it had crashed the new replicas before the event that starts them.
