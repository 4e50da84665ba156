# A participant that is cut off beyond retention misses an ending

KR8, found by a review of the journal and documents (a model). It is open, and no fix was built. After the source's forced recovery, the participant's totals had 60 MWh for a shift that was cancelled after 10.

- **Cause.** The recovery drops the undelivered ending, and the rebuild repeats it with `REPEATED_OUTCOME_FLAG`. The participant has deleted the row, and so cannot tell whether it has counted that ending. Nor can the source: an old backup also awaits releases that were confirmed later.
- **What a fix needs.** The participant must keep which shifts ended before their deletion, or replace its totals by the source's. Both change replicated rules ([options](late-outcomes.md#an-ending-after-retention)).
- **Until then.** The participant's totals are wrong without a warning. The source's are right, and no line is overloaded.
- **Test.** `tests/reservations/test_open_rebuild_bugs.py::test_participant_counts_an_undelivered_ending_that_a_rebuild_repeats`, an expected failure.
