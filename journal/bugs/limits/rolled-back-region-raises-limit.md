# A region on old disks still raised a curtailed limit

Found by an independent tester (a model) as `rolled_back_region_raises_limit`, in two gaps of [the earlier fix](rolled-back-region-applies-old-change.md). After the recovery, 300 MW replaced an applied curtailment to 50 MW.

## A partly covered interval (fixed)

- **Cause.** A new limit that began 2.5 minutes into an interval was rounded against the old disk's 400 MW. It seemed to lower the limit, and so took the whole interval.
- **Fix.** An unconfirmed log refuses a limit above 0 with a partial end or a partial future start. Rounding inward (only considered) would start a curtailment later than requested.
- **Cost.** Until the confirmation, such a limit needs times that are multiples of 5 minutes. The error says so.
- **Test.** `tests/reservations/simulation/test_refused_changes.py::test_rolled_back_region_rounds_no_limit_against_its_old_limits`

## An ID from a clock that is ahead (open)

A refused change had a default ID from a clock that was 25 s ahead. The region elected a leader on old disks within that time, took the repetition for a new change, and committed it.

- **Cause.** `_is_created_in_term` allows no margin for the caller's clock.
- **Test.** `test_rolled_back_region_commits_no_refused_change_from_a_clock_that_is_ahead` in the same file, an expected failure. No fix was tried.

| Option (only considered) | Why not yet |
| --- | --- |
| A margin of `MAX_TIME_ERROR_MS` | No curtailment above 0 for 30 s after each election on an unconfirmed log |
| Measure the ID's age by `caller_time_ms` | The ID may come from another clock than that field |
| The recovery drops a record that has a refusal's tombstone | A new merge rule, and a change that was applied or superseded has no such tombstone |

The same comparison with the caller's clock has a second effect, which is also open. In the case `cold_start_blocks_curtailment`, a caller whose clock is 120 s ahead cannot curtail above 0 until the log is confirmed: the command exits with 4.
