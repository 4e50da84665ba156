# After a recovery on slower clocks, a line was overloaded, a refused ID accepted, and events skipped

Cases `old_attestation_frees_running_shift`, `slower_clock_accepts_refused_id` and `recovered_feed_skips_events`, found by an independent tester (a model). North was 9 s fast, and was recovered within 10 s on machines that were 9 s slow. Both are within the manual's limit.

- **Cause.** An empty log takes its time from the new clocks. The [admission floor](../../final-answers.md) and the events' timestamps came from that time, and lay below what the old group had answered.
  So a restored revocation seemed to precede an earlier attestation, whose rerun freed the line under a running load. A restored attestation was dated back only to its own arrival, which another peer's rows could precede.
- **Fix (cluster version 7).** Each region tells its peers, through the logs, how far its time is ahead of theirs, whenever that changes by over 50 ms. A peer begins its resend with the old group's time by that measure.
  The new group raises its timestamp to it before restoring a row, and takes the floor from the timestamp (`recovery/time_leads.py`).
  No line limit may depend on clocks, so a restored declaration is also dated to before the rebuild's first report, however far ahead it was.
- **Failed attempt.** Adding the tolerance to the old group's time dated terminations 0.1 s into the future with equal clocks, which three tests showed.
- **Cost.** New IDs wait for as long as the new clocks are behind. Events until then have the old group's time. With equal clocks no lead is sent, except one on each stream after a recovery.
- **Limits.** A bound that is over 30 s ahead of the new clocks is ignored, so that a region which was ahead can be rebuilt. A step of the old clock reaches the peers after about half a second, which [also held for its start](cursor-precedes-first-lead.md).
- **Test.** `tests/reservations/simulation/region_loss/test_slower_clocks.py`, and `test_restored_attestation_covers_no_revocation_that_was_restored_before_it`

| Option (only considered) | Assessment |
| --- | --- |
| Always wait for the largest difference, 20 s | A standby would no longer serve in seconds |
| The peers' leaders remember the old group's clock readings | A restart loses them, and the new group's readings, which name no epoch, overwrite them |
| Start from the peers' own time | It misses a region that was ahead of them, and delays one that is behind a fast peer |
| An epoch in each cursor | It fixes only the feed, and only for new clients |
