# The dashboard was healthy beside an isolated replica

`dashboard_healthy_beside_isolated_member`, found by an independent tester (a model). After a follower had been cut off from its peers for 40 s, the banner still said "Healthy".

- **Cause.** A replica's status did not say whether it knows a leader.
- **Fix.** `ReplicaStatus.has_leader` does. The banner names a replica without one while its region has a leader. The field is not replicated, and defaults to true for release 0.3.0.
- **Cost.** A refresh during an election can name a replica once.
- **Limit, by reading.** Aggregators are probed only by a handshake and for disk space, so an isolated one still shows as up.
- **Test.** `tests/dashboard/test_faults.py::test_follower_that_is_cut_off_from_its_peers_is_named`
