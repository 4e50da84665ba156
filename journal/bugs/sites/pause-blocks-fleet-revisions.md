# One pause blocked a fleet's revisions repeatedly

Case `pause_blocks_fleet_revisions`, found on real processes by an independent tester (a model). After a pause of 20 s during a plan, three withdrawn jobs of another site ran on for 36, 30 and 24 s.

- **Cause:** The pause counted as that plan's time. Each later revision of the site reserved twice this estimate, whatever it then took.
- **Fix:** A plan's time is at most its CPU time plus 0.25 s. A revision reserves at most 2 s, and its measured time replaces the reservation.
- **Only considered:** CPU time alone would omit the writes of `state.json`, which also block the event loop.
- **Cost:** Writes of over 0.25 s for each plan do not advance a fleet's decisions any further.
- **Test:** `tests/site/test_pacing.py::test_pause_during_a_plan_delays_no_later_revision` and `test_revision_delays_others_by_its_own_time`.
