# A rollback of a region's disks lost a limit undetected

Superseded in part by [the cold start](../../cold-start.md), which also covers peers that are unreachable.

KR4 in `operations/known_rollback_and_recovery`, reproduced by an independent tester (a model). All of a region's disks were put back to copies from before a lower limit, and the line was booked above it.

- **Cause.** Only a lost stream message reveals a rollback, and a line change sent none.
- **Fix, from cluster version 5.** An entry with a line change sends LINE_CHANGED to every region. After a rollback the streams halt, and shifts are refused until a forced recovery, which leaves the lines unconfirmed.
- **Cost and limit.** One message to each region for each such entry. A region that had not received the message detects nothing.
- **Test.** `tests/reservations/test_rebuilding.py::test_rollback_that_loses_a_line_change_stops_shifts`
- **Case.** It awaited a decision other than `region_unreachable`, which a halted stream never gives. Its replacement requires final refusals for 40 s and after a forced recovery, and then the acceptance of a shift that fits.
  Release 0.3.0 accepts 300 MW under the limit of 100 MW; now all 626 such requests are refused.
