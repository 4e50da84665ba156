# A repeated attestation trusted two regions' times, and freed a later revocation

Found by a developer (a model), by reading [an earlier fix](rebuilt-attestation-frees-later-revocation.md), and then shown in the simulator.

- **How it showed.** Central's owner attested behind a partition, and north then revoked a shift of 300 MW, whose load kept running. A repetition after the partition freed its line, in two ways.
  In one, central's time had been confirmed 120 s ahead, and the repetition came before central had measured its lead. In the other, every wall clock was right: north's log time had missed an unreported pause of 120 s, and caught up when the partition ended.
- **Cause.** A repetition covered another source's curtailment that was dated at least 60 s before the first call. The earlier fix suspended that comparison while the present lead was at its limit, but the lead that matters is the one at the time of the revocation.
- **Fix.** The comparison is deleted, for every cluster version, and the earlier fix with it. Only the line's own region orders a revocation and an attestation, by when it learned of the revocation or asked for it.
- **Considered only.** Awaiting a fresh lead misses the second way, where the lead is 0 again. The source could report its steps, but that needs a new message, and still trusts its clock in between.
- **Cost.** If a cut-off source revoked a shift over 60 s before the first call, a repetition after the partition now stays `pending` and lists the shift, as it already did for a later revocation. The owner runs the command again, or uses a new `change_id`.
  `test_attestation_covers_an_earlier_revocation_of_a_cut_off_source` expects that for its gap of 61 s too.
- **Test.** `test_region_that_got_ahead_behind_a_partition_frees_no_later_revocation` and `test_source_that_catches_up_after_a_pause_has_no_later_revocation_freed` in `tests/reservations/simulation/test_late_revocations.py`. Both fail without the fix.
