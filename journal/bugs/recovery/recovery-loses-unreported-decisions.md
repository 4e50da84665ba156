# A forced recovery loses decisions that no other region had received

Superseded by [deriving a lost decision](../../derived-decisions.md), from cluster version 6.

KR9, found by a review of the journal and documents (a model). It is given up, because the surviving state equals that of an execution which needs another answer. An accepted shift whose COMMIT was undelivered leaves the export.

- **Cause.** Only the lost disks and the site had the decision. The participants have the same hold whether the source accepted, refused or had not decided.
- **What a fix needs.** The surviving records cannot determine the decision. The source would have to answer only once another region stores it, which adds a round trip between regions to every answer, and stops answers in a cut-off region.
- **Until then.** The region does not guess an acceptance. It revokes the shift as `region_recovered`, and holds its capacity until the site acknowledges. Energy that flowed is not settled, and a lost refusal or cancellation can be decided again.
- **Test.** `tests/reservations/test_open_rebuild_bugs.py::test_acceptance_that_no_other_region_received_is_settled`, an expected failure.
- **The same holds for** `::test_uncommitted_acceptance_of_an_unreported_refusal_is_not_settled`. A disk from before cluster version 5 and the peers are equal whether its last entry committed or a lost successor refused the shift.
- **And for** `::test_cancellation_that_no_other_region_received_stays_final`. The shift reads `accepted` again after `cancelling`, and is settled until its site repeats the cancellation. The surviving records are those of a history without it.
