# Pages that depend only on the reader's shifts

## The problem

All operators' shifts share the stored files, in the order of their IDs. A scan's step reads a bounded amount, so where it ends depends on everyone's shifts. Its end
[was the cursor](bugs/exports/listing-cursor-names-foreign-shifts.md). A cursor must still be valid at any replica, keep its 21 bytes, and advance in a store of any size.

## Options

| Option | Result |
| --- | --- |
| Encrypt the cursor (considered) | It needs a key that all replicas share across a recovery, and the sizes of the pages still show the others' volume |
| End at the reader's last row (considered) | A step without a row makes no progress |
| End at fixed times (considered) | Nothing bounds the shifts of a period, since a site chooses the time in its IDs |
| Round each step's end | It names no shift, and repeats at most a second of IDs, or half a step. Page sizes still vary |
| **That, and join steps until a page has 50,000 rows or its `limit`** | Equal pages whatever others have booked, unless a page takes over 250 ms |

The time bound keeps the progress of a client with a short timeout. A page also ends if a later step fails, as after a leader change. Such a page shows that
the region has many shifts, as its duration would.

## Cost

A page drops the rest of its last step, which the next page reads again. This is the leader's CPU time to scan one operator's 600,000 of 1.2 million sealed shifts,
in three runs on a loaded machine. The last row is from a later measurement, in which single steps took 0.41 to 0.50 s.

| Rows in a page | Seconds |
| --- | --- |
| One step, about 60,000 | 0.59 to 0.60 |
| 16,384 | 1.97 to 2.11 |
| 32,768 | 1.23 to 1.27 |
| 65,536 | 0.90 to 0.94 |
| **50,000**, which keeps a page near its earlier size | 0.67 to 0.74, in two runs |

## Later: a last step that reads only the missing rows

Each step now gets the number of rows that its page lacks. Keeping the surplus for the next page (considered) would have served rows from before that call's start.
For one of 14 operators in 20 million shifts, on a loaded machine, single steps took 0.66 to 0.67 s. Pages took 0.58, 0.99 and 0.99 s before, and 0.87 to 0.90 s now, including a checksum of the rows.
So about a third of the cost is won back. The rest is the group in which a page ends, which is not in ID order and is read twice.
