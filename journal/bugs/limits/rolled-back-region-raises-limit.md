# A region on old disks still raised a curtailed limit

Found by an independent tester (a model) as `rolled_back_region_raises_limit`, in two gaps of [the earlier fix](rolled-back-region-applies-old-change.md). After the recovery, 300 MW replaced an applied curtailment to 50 MW.

## A partly covered interval (fixed)

- **Cause.** A new limit that began 2.5 minutes into an interval was rounded against the old disk's 400 MW. It seemed to lower the limit, and so took the whole interval.
- **Fix.** An unconfirmed log refuses a limit above 0 with a partial end or a partial future start. Rounding inward (only considered) would start a curtailment later than requested.
- **Cost.** Until the confirmation, such a limit needs times that are multiples of 5 minutes. The error says so.
- **Test.** `tests/reservations/simulation/test_refused_changes.py::test_rolled_back_region_rounds_no_limit_against_its_old_limits`

## An ID from a clock that is ahead (fixed)

A refused change had a default ID from a clock that was 25 s ahead. The region elected a leader on old disks within that time, took the repetition for a new change, and committed it.

- **Cause.** `_is_created_in_term` allows no margin for the caller's clock.
- **The same comparison blocked curtailments.** In the case `cold_start_blocks_curtailment`, a caller whose clock was 120 s ahead or 15 s behind, or whose call had begun in the outage, could not curtail above 0 until the log was confirmed.
- **Fix.** From cluster version 7, the first decision of a change wins in a recovery (`state/repetitions.py`). Before each report is merged, either side loses the changes of which the other has an earlier record or a tombstone.
  The side with that evidence has every earlier step, and fills the gaps. A new change that the repetition had overwritten gets its steps back or, if it is a cap or a schedule, loses its record, so that its owner's repetition applies it.
  No clock is involved. So an unconfirmed log now takes a line's curtailment with any ID.
- **Failed attempt.** The first version examined only changes that still had a step. A repetition that another had hidden then replaced the first record, and came back from a peer's copy in the *next* recovery. Seed 9 of the random test showed it.
- **Cost.** No format changes. A merge copies both sides' settings. Until the rollback is detected, a repeated old curtailment is in force on the old copy, and can revoke shifts that a lost increase had admitted. That was already so for a curtailment to 0.
- **What remains.** Other changes, also a sink's offer, still need an ID from after the election. A peer's copy keeps the price of a repeated offer.
- **Test.** `test_rolled_back_region_keeps_no_refused_change_from_a_clock_that_is_ahead` and the next one in the same file, `repeat_lost_curtailment` in the region-loss simulator, and `tests/reservations/test_repeated_changes.py`.
  That compares random forks, orders of reports and second recoveries with the history without repetitions: 6,000 seeds had no difference.

| Option (only considered) | Why not |
| --- | --- |
| A margin of `MAX_TIME_ERROR_MS` | No curtailment above 0 for 30 s after each election on an unconfirmed log |
| The caller sends the ID's age with each attempt | It cannot know the age of an ID that it was given, and a call from the outage stays blocked |
| Keep an unconfirmed log's changes to itself, and replay them after the rebuild | A second copy of the settings in snapshots, and no peer would store a curtailment while one region is down |
