# Tombstones of line changes

## Problem
The audit trail was both a display and the only table of IDs and revisions, and had eight bounds. Independent testers (models) passed most of them.
A forgotten ID or revision then counted as new, and raised a limit from 100 to 400 MW. Two other bounds refused acknowledgements and attestations, and so kept a curtailment pending.

## Design
- From cluster version 7, whatever leaves the trail or never enters it leaves a tombstone: a record's ID, a document's highest revision, a refusal with its first excess, an invalid change.
- A tombstone has an 8-byte digest, a time and its values: 12 to 20 bytes. A table is sorted and immutable, so a lookup is a binary search, and a snapshot shares the bytes.
- It expires once its change's end has left the retention, since an ended change is invalid anyway. That margin, at least 21 hours, covers a clock that was ahead.
- Tables are part of `LineUpdate`, and merge in any order like steps. So every region has them, and a recovery restores them. An update without any has the bytes of version 6.
- Each kind, direction and "has an end" has its own table, of 131,072 rows and up to an eighth more. So no flood of another kind displaces a limit's ID.
- The digests and refusals of version 6 are still read. Its refusals are not converted, because replicas may know different ones, and the streams must be equal.

**The bound that stays.** IDs are arbitrary texts, so remembering all changes without an end takes unbounded memory. At one every 15 minutes, the bound lasts 3.7 years.

## Options
Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| Old IDs | A floor by the ID's time, as for shifts | Exact in constant memory, but programs choose their own `change_id`, such as `rating-0001` |
| | A Bloom filter | A false positive would refuse a curtailment |
| | Refuse increases while a table is full | An old decrease raises a limit too, once a lower one has followed |
| | Digests that expire with the change | Chosen |
| Several documents in an archive | One change for each | No new field, but a direction's load would no longer be atomic |
| | A list in the schedule | Chosen |
| A refusal that too few regions store | `refused` | Not final after a loss of the disks |
| | `pending` | It tells the owner that the limit binds, which it does not |
| | An error that says so | Chosen |
| Documents with different `mRID` | Order them by `createdDateTime` | The platform may set both at each download, which I could not confirm. A later yearly forecast would also block a daily one. So a later load still overwrites |

## Measurements
Thread CPU time on a shared, overloaded machine, as the median of 21 calls. The second table is one run of scripted regions without Raft.

| Table of IDs | Bytes | Lookup, ms | Add one, ms | Add 1,000, ms |
| --- | --- | --- | --- | --- |
| 1,000 rows | 12,000 | 0.01 | 0.05 | 3.6 |
| 131,072 rows | 1,572,864 | 0.08 | 0.29 | 4.2 |

The trail drops 1,000 records once in 1,000 changes.

| One direction, with a new 48-hour document every 15 minutes | Version 6 | Version 7 |
| --- | --- | --- |
| Bytes of its settings after 12 days, and equally after 30 | 80,133 | 98,257 |
