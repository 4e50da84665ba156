# A leader that its clients could not reach kept leading

Loss toward a whole region is now found sooner: [degraded-leader.md](../../degraded-leader.md).

`storage/unreachable_leader_keeps_leading`, `history/failed_leader_link_refuses_route` and `leader_cut_from_operators_stops_training`, found by independent testers (models). A leader that only its followers could reach rejected or refused every shift, or aborted every round, for as long as the fault lasted.

- **Cause.** Raft knew only the links within its group.
- **Fix.** Each member lists the gateways, replicas of other regions or operators to which it has no connection, and followers send the list to the leader. A region's leader needs one gateway and each other region's leader, and an aggregator needs 10 operators. It hands over once a follower has met more of these needs for 2 to 3 s. The follower must also lack fewer connections in total, which rules out a cycle. An outage that all members share changes nothing.
- **Rejected.** One flag for "hears everybody": while a region is down it is false on all members, and would prevent the handover for a full disk.
- **Cost and limits.** The outage lasts about 5 s, during which the leader is `ready`. It lasts if the followers lack as many other connections as the leader, or run 0.3.0.
- **Tests.** `tests/reservations/simulation/test_leader_health.py`, `tests/raft/test_health.py`
