# Shift identity and storage

## Problem
Every ID must be decided once, also days later, in flat memory and without pausing the loop. At
15,000 shifts a second in the busiest region, the 60 s admission window alone is 72 MB of rows.

## Options
| Option | Verdict |
| --- | --- |
| Python dictionary | 0.5-0.7M/s with pauses of 77-133 ms (initial plan' figures) |
| A table for each time bucket, sealed when it leaves the window (the initial plan) | Considered only. Every snapshot must contain the unsealed minute, so it needs a 72 MB copy or a fork; later transitions need a second mechanism, the overlay |
| **One table, frozen and sealed at each snapshot** | Built |

A snapshot and a seal are then the same operation. The loop swaps in an empty table and copies only
the open shifts; a thread sorts and writes the rest. The overlay is just a newer revision of a row.

IDs are UUIDv7, so files sorted by ID cover narrow time ranges, and a new ID is above nearly all of
them: its lookup is one hash probe and one comparison.

## Details that the first idea got wrong
All were found on paper before the code ran.

- **Cancelling a day-old shift stretches a file's range over that day,** and then every old lookup
  searches every file. Rows older than the admission window go to separate `overlay` files.
- **A stale `pending` row could outlive the refusal that replaced it,** since refusals expire first.
  Open shifts are never sealed; they travel in the snapshot.
- **Replicas delete files at different moments.** `forgotten` is computed from log time, not from a
  row's absence. The floors never decrease, so raising a retention setting cannot turn a forgotten
  acceptance into `expired`, nor widening the window execute an old ID twice.
- **Verifying whole files at start makes restart time grow with retention.** Each row carries a
  checksum over its content and position. A binary search is right if the two rows on either side of
  its result are intact, so it verifies two rows, not twenty.
- **File order as precedence forbids merging files that are not adjacent.** A revision number in the
  row makes merging commutative.
