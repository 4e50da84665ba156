# A curtailment in steps

## Problem
One job found every victim of every exceeded counter, and one queue then released their keys. With 16.8 million victims the leader grew to 5.5 GB and revoked nothing
for 16 to 19 s. Another line waited 20 s for each million. A new leader, or a merge that deleted a file of the view, started the job again.

## What the selection is
The [earlier two passes](curtailment.md#which-shifts-to-revoke) equal one rule: from the oldest shift on, keep each that fits beside the kept ones.
Only kept shifts decide, so revoking a victim changes no other verdict. Revoking them in any order is therefore right while no kept shift goes, and a new leader needs no state to find exactly the rest.

## Options
| Option | Result |
| --- | --- |
| Revoke each span's newest shifts as they are found (considered) | Immediate, but revokes shifts that fit once a large older one is gone |
| Solve the running interval first, then the next (considered) | Revokes a running shift although an older one then goes for a later interval and leaves it room. One interval of 200 million shifts is also 2.3 million rows |
| Admit from the oldest, and revoke as it goes (considered) | Reads every kept shift for the smallest curtailment, and cancellations then spare the newest |
| Keep the 4 million most urgent victims, and scan again (considered) | Quadratic: 25 scans for 100 million victims |
| Prove a running victim from the older shifts that it dominates in window and power (considered) | Exact, and would read only the first hour or two: seconds instead of a minute. Not built |
| Pin the files of one view for the whole scan (considered) | Keeps frozen tables in memory and dead files on disk for up to an hour |
| **Reduce the selection to a predicate, then read the victims page by page** | Below |

## Design
1. **Remove** the newest shifts, by spans of IDs, until the rest fit. Only the excess of each interval and two numbers for each page are kept.
2. **Admit** them again in order. That gives each interval a *cutoff*, the first rank that did not fit, and the few later shifts that still do. It stops once nothing more can fit.
3. **Read** the victims: at or above a cutoff, and not spared. Bands of 1, 4, 16, 64 and the remaining exceeded intervals put the earliest first, and the newest within a band.

A limit of 0 has the cutoff 0, and skips the first two passes. Each step reads about 65,000 rows. It takes a new view if the files have changed, and judges that view's rows as of the
scan's start, or a cancelled victim would count as kept load. Counters take turns at steps and at commands, and a changed limit restarts only its own scan.
Sinks are checked 32 at a tick, all of them after an election, and at most 16 have an unfinished scan.

Pairs come from the tables and from lookups. The old scan read all open shifts for them, but two candidates are paired only while a replacement is undecided or just accepted.

The count of a change or preview runs the same scan as queries of one step. It stops at 2 million victims, and for a committed change also after 64 steps.

## Results
200 million sealed shifts on one line: 25,000 a second, 1 to 40 kW, 5 to 60 minutes, starts over 46 hours, warm page cache. The files were written directly, and the scan ran alone.
The figures are its thread's CPU time, from one run each on a busy machine.

| Limit | First victims, s | Without the second pass's early stop, s | Steps | Longest step, s | Spared keys |
| --- | --- | --- | --- | --- | --- |
| 0, for ever | 0.14 | | 1 | 0.13 | 0 |
| 0, for an hour | 0.08 | | 1 | 0.08 | 0 |
| 99.9% of the load, for an hour | 0.04 | 0.04 | 1 | 0.04 | 32 |
| 97%, for an hour | 0.26 | 0.34 | 5 | 0.07 | 35 |
| 50%, for an hour | 2.2 | 4.7 | 51 | 0.06 | 44 |
| 97%, for ever | 6.7 | 7.1 | 190 | 0.07 | 1,921 |
| 50%, for ever | 94 | 93 | 3,099 | 0.08 | 1,935 |

The process peaked at 232 MiB. The early stop gains nothing unless every interval fills, and it did not occur in the last two rows.

## Wrong guesses
- **That the order of the victims, and of overlapping counters, does not matter.** A tester showed both: [order](bugs/limits/curtailment-revokes-older-shifts-first.md), [counters](bugs/limits/interface-revokes-fitting-shifts.md).
- **That undecided shifts can stay in the table's order.** They share one rank, and one of 600 seeds of the model test differed. They are now in key order, as before.
- **That the next scan can start 100 ms after the last command was taken.** Its slices were still entering the log, and 44 of 300 keys were sent twice.
- **That every running curtailment can be checked at once.** Sinks start faster than their commands drain, so hundreds were read in one tick. They now share the 32 checks.

## Left
- A limit above 0 revoked nothing until the first two passes had ended. [Proofs](curtailment-proofs.md) now precede them.
- A sink and an import interface select separately, so one may revoke a shift that fits once the other's victims are gone.
- Victims go newest first only within a band. After a cancellation, an old victim of an early band may still be revoked for a later interval whose newer victims have not gone yet (by reading).
- The second pass holds the shifts whose IDs are out of order with their decisions: up to an admission window of them, if a site's clock is that far ahead.
