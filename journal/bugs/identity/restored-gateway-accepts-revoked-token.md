# A restored gateway accepted a revoked token

Superseded by [gateway leases](../../gateway-leases.md), for gateways.

Case `restored_gateway_accepts_revoked_token`, found by an independent tester (a model).

- **Symptom:** Restored from an older backup, a gateway let a revoked token change a line.
- **Cause:** It served before its first pull, which asked one random peer.
- **Fix:** Gateways and operators pull from every node of their region before they serve. If none answers within 2 s they start regardless, so KT37 remains.
- **Cost:** A start takes up to 2 s longer beside a silent node.
- **Test:** `tests/cluster/test_revocation_commands.py::test_gateway_fetches_revocations_before_it_serves`.
