# Regions that have never started keep line changes `pending`

Found by a developer (a model). After `member apply` has added two regions to two, no limit is `applied`, and no refusal final, until one of them runs. The limit binds meanwhile.

- **Cause.** A change needs the receipts of half of all listed peers, rounded up.
- **Decision.** That stays. `applied` promises exactly this, and `pending` is the true answer. The manual now says that new regions count at once, so that an administrator adds fewer at a time than run.
- **Test.** `tests/reservations/test_line_replication.py::test_change_is_pending_until_half_of_the_peers_have_started`.

## The fix that was undone

In `experiments/started_peer_receipts.patch`, a change needs that half, or every peer that is known to have started, if those are fewer. A recovery and a cold start hear every peer, so neither relies on two halves that intersect.
Its simulation starts the new replicas one by one under partitions, and then recovers the owner from an old disk. 200 seeds lost no limit; with `applied` before any receipt, 8 of 40 did.
It was in the code for 45 minutes, and no release had it: one region of six could then be the only other copy of an `applied` limit, which weakens the promise to end a wait.

| Option, only considered | Why not |
| --- | --- |
| Count the regions that the manifest shows as joined | The log does not record joins, so an `applied` change would read `pending` again after one. Nodes on the authority's machine join at once |
| Half of the peers that have started | It lowers the number still more |

**Wrong guesses.** The first rule counted only peers whose settings the log has. After a region's recovery from an empty disk, that missed the peers that were rebuilding too.
The first simulation passed with the old rule as well: it had crashed the new replicas before the event that starts them.
