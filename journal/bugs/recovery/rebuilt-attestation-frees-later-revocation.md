# A rebuilt region's attestation freed a later revocation

Case `rebuilt_attestation_frees_later_revocation`, found by an independent tester (a model).

- **How it showed.** Central's time was 10 minutes ahead when its owner attested. North then revoked a shift, which kept running. Central was rebuilt 65 s later, freed that shift, and accepted 400 MW beside its 300 MW on a 400 MW line.
- **Cause.** An attestation covered another source's curtailment that was dated at least 60 s before it, which assumes correct clocks. [The previous fix](time-goes-back-in-recovery.md) dated a restored attestation back to the rebuild, but that is only an upper bound of its true time.
  A rebuild after the recorded time changed no date at all, and a repetition in a region that was still ahead made the same comparison.
- **Fix (cluster version 7).** That comparison is not made for an attestation from before the end of the region's latest rebuild, or while the region's lead over the source is unknown or at its limit of 60 s (`compute_comparison_floors`).
  Only the leader's search changes, and no stored format.
- **Only considered.** Dating a lowered attestation to 0 misses the rebuild after the recorded time. Deleting the comparison would also hold lines after a plain partition.
- **Cost.** If an attestation had not yet freed another source's shift when its region was recovered, a repetition stays `pending` and lists that shift. The owner uses a new `change_id`.
- **Limit, by reading.** A lead is measured only while the source is reachable. So a region that got over 60 s ahead behind a partition still compares the times for a repetition in about the first half second after it, or if the source's clock catches up in between.
  Both proved real, so [the comparison was deleted](attestation-trusts-source-time.md), which replaces this fix.
- **Test.** `test_restored_attestation_covers_no_later_revocation_of_another_source` and `test_repetition_in_a_region_that_is_ahead_covers_no_later_revocation` in `tests/reservations/test_attestation.py`
