# With two regions, one led by its standby, a restart of the other stopped both

Case `promoted_peer_grants_no_lease`, found by an independent tester (a model). No gateway had a lease, every request got `no_leader`, and no status named a command.

- **Cause.** A restarted replica catches up from most members of another region, and never asked a promoted standby. That standby's gateway takes its lease from those replicas.
- **Fix.** The standby stands for its region while its reply says that it serves alone, as it already did for `token revoke`.
- **The same mistake.** A promoted standby's gateway had no lease if the region in which it stands was promoted too. Any region's majority then renews it. A test of [all pairs of states](../../region-membership.md) showed that.
- **Cost.** A standby may lack a revocation that was confirmed before its promotion, as may a lost region's new machines. So a rollback of the only other region can hide that entry, within the documented limit of old disks in two regions.
- **Test.** `test_restarted_replica_gets_its_lease_from_one_other_region` and `test_gateway_gets_its_lease` in `tests/cluster/test_membership_states.py`
