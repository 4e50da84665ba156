# An event cursor from a region's first half second skipped events after its recovery

Found by an independent tester (a model), in one of eleven runs of `recovered_feed_skips_events` with clocks 14 s off. It also happens within the documented 10 s.

- **How it showed.** North's clocks were fast, and it was lost just after the cluster's start. After its recovery on slow clocks, an earlier cursor returned no event, and no error.
- **Trace.** The failed run's recovery took 19 s, and those of the other runs with that offset 36 to 42 s. It had waited only for the peers' own time, 14 s ahead of the new clocks, and not for the old group's, 28 s ahead. So the peers had a lead of 0.
- **Wrong guess.** A lead of 14 s and a clock 14 s slow come close to the 30 s above which a bound is ignored. An ignored bound would have caused no wait at all.
- **Cause.** [A lead](time-goes-back-in-recovery.md) was sent only after five readings of a peer's clock, which take half a second, while the region already gave out cursors.
  With offsets of 9 s, the simulator showed it in every run that lost the region within 0.3 s of its first start, of a restart with other clocks, or of a recovery.
- **Fix (cluster version 7).** One reading suffices to correct an error of over 0.5 s. A new leader serves the event feed only once a peer has acknowledged a lead that fits its readings, or after ten exchanges of readings. No format changes.
- **Cost.** After an election, the feed waits for one or two exchanges, of 0.1 s each. In an isolated region it waits a second, during which a call can fail with a request to repeat it.
- **Isolation.** No peer can know a time that was set while the region was isolated, but such a region [gives out no new cursor](replaced-group-cursor-skips-events.md).
- **Still open.** A refusal by the region's own line has the same cause, now for about 0.1 s: if the region is lost then, and recovered on slower clocks, a repetition of that ID is decided again.
  Sending leads during a cold start was tried. It kept the refusal in two of three restarts, and in none of three first starts, because a reading can arrive after the lease.
  Withholding the lease until a peer has the lead was only considered: it would lengthen every failover by those exchanges.
- **Test.** In `tests/reservations/simulation/region_loss/test_slower_clocks.py`, `test_cursor_from_a_region_whose_time_was_just_set_skips_no_event`, whose three cases fail without the fix. Each start passed on 12 seeds, and three runs on real processes, lost 0.3 s after their start, skipped nothing.
  The expected failure is `test_refusal_by_a_region_whose_time_was_just_set_stays_final`.
