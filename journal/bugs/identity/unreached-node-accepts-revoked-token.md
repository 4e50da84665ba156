# A node that a revocation has not reached accepts the token

Superseded by [gateway leases](../../gateway-leases.md), for gateways.

KT37, found by a review of the journal and documents (a model). It is given up.

- **Cause.** Nodes verify tokens locally, and learn of revocations from the command or a peer.
- **Why no fix is possible.** Cut a node off from its peers and the administrator. Its disk and messages are the same whether or not a token is then revoked. It must serve the token in one
  execution, as an operator does for its sites during a partition, and refuse it in the other. A lease would only shorten the exposure, and would stop every node that is cut off. Nothing was built.
- **Where it can tell.** A starting node [asks its peers first](restored-gateway-accepts-revoked-token.md), and the command [reports a dropped revocation](full-node-drops-revocation.md).
- **Test.** `tests/cluster/test_revocation_commands.py::test_gateway_without_a_peer_does_not_serve_a_revoked_token`, an expected failure.
