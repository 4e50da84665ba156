# A participant that is cut off beyond retention missed an ending

KR8, found by a review of the journal and documents (a model). After the source's forced recovery, the participant's totals had 60 MWh for a shift that was cancelled after 10.

- **Cause.** The recovery drops the undelivered ending, and the rebuild repeats it with `REPEATED_OUTCOME_FLAG`. The participant has deleted the row, and so cannot tell whether it has counted that ending.
- **Fix, from cluster version 5.** Every resend includes the totals of the sender's own shifts, future intervals too, since it may arrive days later. The participant imports those before its retention floor. The existing rule keeps the more complete total, so an old backup lowers nothing.
- **Cost.** The recovered region sends its totals as well as receiving the others'. That was not timed.
- **Limit.** A source with [unverified endings](../recovery/uncommitted-ending-of-older-disk.md) sends no such totals, which could replace right ones. The bug remains for a disk from before version 5 (expected failure: `test_participant_counts_an_undelivered_ending_of_a_version_4_disk`). By the code, it also remains in an interval in which another shift ends after the resend, if the participant is then cut off beyond retention. Scripted runs did not show that: the source rejected the second cancellation until its rebuild had ended, and the totals were equal.
- **Tests.** `test_participant_counts_an_undelivered_ending_that_a_rebuild_repeats` and `test_participant_counts_an_ending_whose_resend_arrives_after_retention` in `tests/reservations/test_open_rebuild_bugs.py`.
