# A restarted region accepted a revoked token

Superseded by [gateway leases](../../gateway-leases.md), for gateways.

`restarted_region_accepts_revoked_token`, found by an independent tester (a model). A ready gateway applied a limit with it for 13 s.

- **Cause.** The first pull asked only the node's own region, which was equally outdated.
- **Fix.** Gateways and operators ask every node before they serve, and keep asking each one that has not answered.
- **Cost and limits.** One handshake with every node at each start. The wait still ends after 2 s, so a gateway that is cut off from every informed node accepts the token until one answers.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_gateway_asks_other_regions_before_it_serves`
