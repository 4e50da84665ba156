# A rollback of a region's disks lost a limit undetected

KR4 in `operations/known_rollback_and_recovery`, reproduced by an independent tester (a model). All of a region's disks were put back to copies from before a lower limit, and the line was booked above it.

- **Cause.** Only a lost stream message reveals a rollback, and a line change sent none.
- **Fix, from cluster version 5.** An entry with a line change sends LINE_CHANGED to every region. After a rollback the streams halt, and shifts are refused until a forced recovery, which leaves the lines unconfirmed.
- **Cost and limit.** One message to each region for each such entry. A region that had not received the message detects nothing.
- **Test.** `tests/reservations/test_rebuilding.py::test_rollback_that_loses_a_line_change_stops_shifts`
- **Case.** It awaited a decision other than `region_unreachable`, which a halted stream never gives. Its replacement requires final refusals for 40 s and after a forced recovery, and then the acceptance of a shift that fits.
  Release 0.3.0 accepts 300 MW under the limit of 100 MW; now all 626 such requests are refused.

## Two effects of a forced recovery remain

Each has an expected failure in `tests/reservations/test_known_recovery_issues.py`. In both, two lost logs leave the same surviving state, and the region takes the one that cannot overload a line.

- **KR10: a lost increase curtails valid shifts.** Restored shifts above the surviving limit show that it had been raised, but not whether it was lowered again before any revocation left the region. Waiting for the owner would then leave the line overloaded.
- **KR11: an acknowledgement revokes a shift that nobody had revoked.** The lost log may have revoked it and told only the site. Telling the site only once another region stores the revocation would stop a cut-off region from curtailing. Reports of how far the peers had heard would exclude only shifts that had already finished.
