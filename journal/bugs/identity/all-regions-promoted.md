# If standbys led every region, no gateway served

Found by a developer (a model), with a test of [all pairs of states](../../region-membership.md). Open connections got `no_leader` after 30 s, and a new client could prove no gateway's key.

- **Cause.** A [lease](../../gateway-leases.md) and a [key proof](../../key-proofs.md) each needed most replicas of some region.
- **Fix.** From cluster version 7, and only while the latest recovery of every joined region is a promotion:
  - A gateway also gets a lease from all standbys together, each of which must say that it serves alone.
  - Before `token revoke` outwaits a gateway, at least one standby must have stored the entry. So every later lease from the standbys includes it.
  - A standby that serves alone endorses a gateway's key by itself. It signs another prefix, because a standby of release 0.5.0 signs whenever a gateway's key asks, and a client's manifest may predate the promotion.
- **Cost.** In such an alliance, also after the handbacks, `token revoke` exits with 4 if it reaches no standby and misses a gateway. Clients of 0.5.0 do not accept the new proof.
- **Limit.** No standby needs a revocation that was confirmed before the last promotion. `region recover` passes on those of every node that it reaches.
- **Tests.** `tests/cluster/test_membership_states.py` checks for each placement of a revocation that the command fails, or that the other standbys grant no lease. `tests/identity/test_key_proofs.py` has the endorsements, and
  `test_standbys_serve_after_the_loss_of_every_region` in `tests/cluster/test_standby.py` real processes.

| Option, only considered | Why not |
| --- | --- |
| A lease from any one standby | `token revoke` counts a region's replicas while they catch up, so it would need every standby, also after a handback |
| Count those replicas only once they have a lease | A replica of the lost epoch keeps its lease for a moment after it gets the revision |
