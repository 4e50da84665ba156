# A transit region in its cold start attracted shifts

Case `restarting_transit_blocks_other_routes`, found on real processes by an independent tester (a model). While a restarted region awaited a stopped one, every shift that could cross it was refused, although another route had worked during its outage.

- **Cause.** It voted no to every prepare, but its streams were up and its hints showed free lines.
- **Fix.** A leader that is closed or rebuilds sends hints of zero. Hints only choose among routes, so no refusal depends on them, and release 0.5.0 reads them.
- **Option only considered.** Treating the region as unreachable needs a flag in the frames, and would time out the shifts that await its votes.
- **Test.** `tests/reservations/test_hint_bounds.py::test_shift_avoids_a_transit_region_in_its_cold_start`.
- **Cost.** For up to 100 ms after it opens, shifts still take the other route, and for a second `cerise capacity` shows nothing through it.
