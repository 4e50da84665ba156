# A region that had detected its rollback booked another line above a lost limit

`rollback_halts_one_stream`, found by an independent tester (a model). North lowered north-south to 100 MW while south was down, and was rolled back. East revealed that, but 300 MW to south were accepted.

- **Cause.** Only that peer's stream halted, although its positions proved that this region's own log had lost entries.
- **Fix, from cluster version 5.** All streams halt, also those of regions added later. Only the region's own forced recovery restarts them.
- **Cost.** Every shift through the region stops until then. A compromised replica of another region can cause that with a false position.
- **Test.** `tests/reservations/test_rebuilding.py::test_rollback_that_one_peer_reveals_stops_shifts_on_every_line`
- **Given up.** If no peer had received the change or seen a later term, every disk and process equals that of a plain restart without the change. That must accept the shift, so no rule can refuse it here (`::test_rollback_of_a_change_that_reached_no_peer_stops_shifts`, an expected failure). Awaiting a peer before `applied` was not tried: a cut-off region could then apply no limit.
