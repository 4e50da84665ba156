# A gateway proves its key

**Problem.** A client whose manifest predated the revocation of a gateway's key sent its token to whoever held that key, until the certificate expired.

| Option | Outcome |
| --- | --- |
| Replicas sign each lease with the time, and the client requires one under 5 minutes old (the initial plan) | Considered. A client or a region with a wrong clock could not connect at all, not even to cancel or curtail |
| The client first asks a second gateway for the manifest | Considered. It needs no signature, but an isolated region with one gateway left could not be reached, and the manifest would be public |
| Send the token if nobody objects within a timeout | Considered. Whoever is at the gateway's address can usually block the others too |
| **Most of the region's replicas sign the gateway's key and the client's nonce** | Built. No clock takes part, and it needs only what a decision needs anyway |

The nonces of 20 ms share one signature, so clients without a token can make a replica sign at most 50 times a second for each gateway. A process reuses a proof for 5 minutes, by its own monotonic clock.

**Health needs the token exactly when the replicas are down,** which is why an [earlier entry](gateway-leases.md) gave this up. So the statement has the replica's manifest revision. A client that has that revision knows
every revoked key, and trusts all others. After 250 ms without a proof it therefore asks another region. The connection stays open meanwhile, because reconnecting would cost handshakes during a cold start.

**While no region has a majority,** that still locked out a new process, and with it the dashboard, just when an administrator needs it. Now a gateway without a proof replies with
its own revision, which TLS authenticates. Replies from most regions replace the proof. A thief needs at least two machines for that, as for a gateway and most of its replicas.
Only considered: health without a token, which publishes the replicas' states, and a proof of knowledge of the token's signature, which is new cryptography for one call.

## What it costs, and what remains
- A new process that reaches only gateways of a few regions, and none with most of its replicas, cannot read even health. It cannot tell that from a stolen key. The error says so.
- A command's first connection takes one more round trip and imports `cryptography`.
- A replica signs by its own manifest, which may be old. Requiring that it has caught up (considered) would lock out the control room of a region that restarts alone.
- HTTP requests carry the token without a proof.

`tests/identity/test_key_proofs.py` has the rules, and `test_key_revocation.py` real processes.
