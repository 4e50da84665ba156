# Counting stored shifts without stopping the region

## Problem

A new interface, a first site share, and a sink after a recovery must cover the shifts that are already stored. One entry counted them all, which [stopped the region](bugs/limits/new-interface-stops-region.md)
for 0.4 to 0.7 s for each million.

## The rule

From its first entry on, the new counter is booked and released like any other, whatever it started with. So the difference between its true usage and its cells never changes, except where the ring recycles a position.

1. The leader copies the cells and takes a view of the store, between the same two entries.
2. A thread counts the view into an empty state machine, with the kernels of the blocking count.
3. The leader commits the difference in parts of 16 rows. The last part ends the count.

No cursor is replicated, and the request path reads one more register only for site shares. A restarted replica starts again. Its difference is 0 for the rows that were already corrected, so nothing is added twice.

| Until the count ends | Why |
| --- | --- |
| An export interface starts with its lines' cells, times their weights rounded up to whole numbers, and stays open | That is an upper bound, and exact for weights of 1 unless a pair leaves by two lines |
| An import interface or a sink is closed | A destination has no aggregate of what enters it |
| A site counts as holding all of its operator's load | An upper bound |
| The counter's limit cannot change, and it curtails nothing | Both need the exact load |

A store of up to 10,000 rows is still counted in the entry, so a small cluster sees no closure. Replicas have different files, so the leader commits once that the store is larger.

## Options

| Option | Result |
| --- | --- |
| Count in the entry (release 0.5.0) | 42 and 67 s without a decision at 100 million |
| Bind only beyond the horizon (only considered) | No count, but the limit would not hold for two days |
| A replicated key cursor, with releases applied only below it (only considered) | It survives an election, but every release compares keys, a pair can straddle the cursor, and every page is an entry |
| Count before proposing the configuration (only considered) | `member apply` would return while the limit does not hold, and an epoch of a recovery would wait behind it |
| **A frozen view and its difference** | At 200 million, with about 60 million unfinished: 45 s for an interface and 25 s for a site share, in one run. The interface's highest load equalled its line's to the kW. The leader's peak memory was 1.0 GB, and no term began meanwhile |

That run had 12 cores of an overloaded machine and 1,000 requests a second, so its latencies say nothing. `docs/performance/operations.md` has the figures beside the rated load.

## Wrong turns

- The first version closed every new counter. In the run above it refused 23,141 shifts with `line_closed`, which led to the upper bound for exports.
- A merge deletes a view's files within seconds, so the count holds a descriptor for each file: 197 at 200 million, and by calculation about 11,000 after nine days.
  Holding only the files that match the selection was wrong, because the undecided shifts are read again by ID.
- A release without a site row was dropped, which is right only while the rows are exact. During a count it now allocates one.
- A count ran only in ticks without another command, so a long curtailment kept a new interface closed (`curtailment_keeps_new_interface_closed`). Their commands now alternate.
- A leader that stepped down kept its descriptors, and so deleted files, until a garbage collection (`former_leader_keeps_deleted_files`). An independent tester (a model) found both.

## Checks

- Eight random histories compare a region that gets its interfaces and share late with one that always had them, through cancellations, replacements, snapshots, restarts and changes of leader.
- 90 seeds of `region-loss-counters` passed with every store taken as large. Half of them corrected a sink. That was before exports got their bound.

## After an election

Every replica now counts, since all find the same difference. Corrections are committed in the order of their keys, and each replica remembers the last key. A new leader omits the rows up to it.

| Option | Result |
| --- | --- |
| Commit the partial sums with a cursor (only considered) | The view is of one entry, which a successor no longer has |
| Count again if any correction was committed since the view (only considered) | The corrections of 18,000 site rows take over 20 s to commit, at one in 20 ms |
| **Keep each replica's result** | No format changes. It costs the followers the same scan |

## Open

- After two days of the rated load, the count takes 10 to 30 minutes by calculation, and an import interface is closed for that long.
