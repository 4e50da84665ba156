# An owner enforces its limit

## The problem
A revoked shift holds its lines until its site acknowledges, and only the site or its operator could.
Two runs of 0.2.0 on real processes showed what that allows:

- A site replaced 100 MW for 4 hours by 1 kW over HTTP and never acknowledged. Rivals were refused, the
  owner's curtailment stayed `pending`, and settlement showed nothing, because totals stopped counting
  at the revocation.
- An operator with 300 MW booked was deactivated, as the manual says for a stolen key. Nobody held a
  token that could release the shift.

## Who may free what
| Option | Result |
| --- | --- |
| Release after a timeout (considered) | A site that is cut off still runs its load, so the line is overloaded |
| Let the owner acknowledge for the site (considered) | One owner frees its competitors' lines, and the site never hears of the revocation. The simulator catches this as a planted bug |
| The owner frees its line locally (considered) | Works while the source is down, but a forced recovery of the owner's region loses it, and the operator's feed, which the source serves, lacks it |
| **The source commits the owner's attestation for one line** | One more round trip, and `pending` while the source is unreachable. Every region of the route then has it |

## Where the state lives
Rows have 144 bytes and messages 48, and both were full. Wider ones would slow every request for the
sake of a rare one, so nothing grew:

| State | Stored in |
| --- | --- |
| The attested lines, the release time and its stamp | Three fields that a revoked row no longer needs (`REVOKED_ROW_DTYPE`) |
| The same between regions | Padding of the TERMS message, which now also precedes the release of a plain revoked shift |
| The event of each attestation | A separate immutable row, whose key has the hop in place of the UUID version |
| Held and replaced energy | A second total for each revocation reason, keyed by a byte that was always 0 |

The event was the hard part. A route has up to ten lines, each attestation needs its own cursor, and a
replaced shift still uses its partner fields. Moving the revocation's stamp (considered) would drop the
revocation from the feed. Reading the audit trail (considered) gives sites, not shifts, and exists only
in the owner's region. A row of its own is sealed, retained, repaired and resent by the existing code.

Two more columns in each total (considered) needed a new version of sealed files and a second message.
The separate total needs neither, and 0.2.0's files open unchanged.

## What settlement counts
`held_mwh` runs until the last line is released, not for each line, because every region of a route
must keep the same total: a forced recovery restores one region's from another's. `held_mwh` and
`replaced_mwh` use the old shift's full power, and the replacement counts as a shift of its own.
Revocations in entries before version 4 add to neither. Counting them would make totals depend on
whether a replica sealed them before or after its upgrade.

## A wrong guess
Held power was thought to escape the shares. The ledger already counted it; a test now says so.

## Found on the way
A shift that a forced recovery left undecided was revoked without a message to its participants, so a
transit owner saw only an undecided hold and had nothing to attest. Every revocation is now sent.

The cost on the request path is a few comparisons for each shift. It was not measured.

## Concurrent attestations
Under overload, 12 concurrent attestations of one line never finished. A simulation with 14 of them and searches of 0.4 s
repeated that. There were three causes:

| Cause | Change |
| --- | --- |
| A query could wait for as long as the gateway's timeout, 4 s. In a full queue each one did, so every result came too late | It waits for at most 2 s |
| Each call searched twice, and the second search went to the end of the queue | One search. The shifts of the owner's own region are freed by the same commit, and those of another source cannot be freed that early |
| The search read all of the operator's shifts on the line | It reads only the open ones |

The three were not measured alone. One search for all waiting calls of a line was considered. It needs state on the leader, and
gains nothing where the rows, not the calls, take the time.

## Details for maintainers

**When an attestation stays pending.** An attestation stays `pending` while the source of one of the site's shifts on the line is cut off, since it may have revoked that shift.
It also waits while only the line's own region has a revocation, which a recovery would lose.
It covers the shifts that were revoked before its first call. If another source's revocation arrives later, and is dated at most 60 s after that call, it stays `pending` and lists the shift,
because [no difference of two regions' times proves an order](bugs/recovery/attestation-trusts-source-time.md). Then run the command again, or use a new `change_id`.
