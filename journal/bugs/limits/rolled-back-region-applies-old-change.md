# A rolled-back region committed old changes, and its recovery kept them

Found by an independent tester (a model) as `rolled_back_region_applies_old_change`. North restarted from old disks, and reached no other region. An applied, a refused and a superseded limit of 300 MW were repeated.
After the recovery all three replaced curtailments to 50 MW, and a shift of 250 MW was accepted.

- **Cause.** An unconfirmed log committed every change. It lacked their records and tombstones, so each got a new version, and the recovery merges by version.
- **Fix.** An unconfirmed log commits only a change that no lost entry can have decided, or that raises nothing in any state (`node/unconfirmed_changes.py`). The default `change_id` is now a version 7 UUID, and one from the leader's term is new. Documents wait, since a higher revision may be lost.

| Option (the first four were only considered) | Why not |
| --- | --- |
| Commit nothing | No curtailment after a power loss while any region is down |
| Commit what relaxes nothing in the log | 300 MW lowers the old disk's 400 MW |
| Let the recovery drop the old log's changes | It drops new curtailments too, and a peer that lacked the lost entries reports the old change back |
| Give such changes a low version | A lost increase would override a new curtailment, which then reads `applied` |
| Commit what is new by its ID | Chosen |

- **Cost.** Until the confirmation or `node resume`, a program with its own IDs or release 0.5.0's client can only close, or curtail to 0, and nobody can load a document. A change from before the election needs a new ID.
- **What remains.** An old closure or curtailment to 0 can be applied a second time. A client's clock that is ahead by more than the whole outage [makes its old ID look new](rolled-back-region-raises-limit.md).
- **Test.** `tests/reservations/simulation/test_refused_changes.py::test_rolled_back_region_commits_no_change_that_its_lost_entries_decided`, and the two after it. The simulated control rooms now create such IDs too.
