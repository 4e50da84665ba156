# If standbys lead every region, no gateway serves

Open. Found by a developer (a model), with a test of [all pairs of states](../../region-membership.md). Open connections get `no_leader` after 30 s, and a new client can prove no gateway's key.

- **Cause.** A [lease](../../gateway-leases.md) and a [key proof](../../key-proofs.md) each need most replicas of some region.
- **What was changed.** The standbys' `action` and the client's error name the commands that start the replicas.
- **Tests.** The expected failure in `tests/cluster/test_membership_states.py`, and `test_status_and_error_name_the_command_if_standbys_lead_every_region` in `tests/cluster/test_standby.py`.

## A fix that was undone

`experiments/standby_leases.patch` served on real processes, with two promoted regions, also beside one that had not joined. While the latest recovery of every region was a promotion:

- A gateway also got a lease from all standbys together, if each served alone.
- Before `token revoke` outwaited a gateway, one standby had to store the entry.
- A standby that served alone endorsed a gateway's key by itself.

A review by a model showed that it weakened two guarantees.

- **A revoked key could collect tokens, in every alliance with a standby.** A client's manifest may predate the promotion, so it had to accept the standby's signature at any time. One machine has the keys of both the standby
  and its gateway. Its thief could therefore prove the revoked key to a client with an old manifest. Today that takes the keys of most replicas.
- **A gateway could serve a token after its revocation was confirmed.** No standby has to store a revocation from before the last promotion.

| Option, only considered | Why not |
| --- | --- |
| Accept a standby's signature only if the client's manifest promotes it | No manifest records the handback, so the theft would work long after it. Sites that are cut off by the loss have no newer manifest either |
| Every `token revoke` needs a standby | A revocation could then not be confirmed while the standbys are down, and new clients would still have no proof |
