# One privacy budget for each meter

Superseded by [declared privacy IDs](privacy-ids.md).

## Problem
The ledger knows a site by a digest of its series' name. A check of release 0.2.0 found five ordinary
operations that gave one meter two entries, while every command succeeded and `policy budget` reported
epsilon 2.99:

1. A site forwards, and its older history is imported under the utility's name.
2. `data remove`, then the same readings under a corrected name.
3. The next monthly file has `Depot-7` for `depot-7`.
4. A wiped disk, then an import under another name.
5. An operator joins again under a new name, with an empty ledger.

Two budgets in sequence cost epsilon 4.3. Under the new schedule both names would train in the same rounds
for ever, which costs 6.5 in the first year (by the accountant for groups).

## Options

| Option | Outcome |
| --- | --- |
| Keep all fingerprints after a removal (considered) | Covers case 2 only, and keeps hashes of readings that the user asked to erase |
| Hash a normalized name (considered) | Covers case 3 only, and changes the digests that are already spent |
| Trust a name that overlaps every stored meter in time, since the import compared them (considered) | Fewer confirmations. But a file that fills another's gap overlaps without being compared, and flat loads have no fingerprint |
| Confirm every name after the first import (considered) | Needs no ledger, but a shell loop over files would train only its first file |
| **Confirm every name that is imported after the operator first trained** | Built. A forwarded site needs none while all meters are forwarded, because tokens are distinct |

The cost is one `data confirm` for each later import of new sites. The import's output, `policy budget` and
an alert name the waiting meters, so that they do not stay out unnoticed.

The store records that training has begun, and the operator compares it with the ledger before each round,
because only the ledger survives a wiped disk. The record names the operator, so a history that is copied
to a new membership without its ledger is noticed too. `data rename` keeps a series' first name for the
ledger, so no entry changes and the encrypted copy needs no new field.

## What remains
A wrong confirmation, and one meter at two operators or under two site numbers. This design left two more
cases open; [the review](privacy-review.md) closed them and found three others.

## Smaller leaks

| Leak | Fix |
| --- | --- |
| Any member's viewer token read another operator's exact site count | Only the operator's own tokens do |
| On busy cores the only operator with data uploaded after 10 s, and the others after 5 s | The wait is 30 s, against 3.9 s of processor time for 3,300 sites, and an overrun is logged. Sending only noise after an overrun was considered, but one site could then switch off a whole update |
