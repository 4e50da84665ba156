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

**While no region has a majority,** a new process is locked out, the dashboard included. For a while, a gateway without a proof replied with its own revision, and replies from most regions replaced the proof.
That leaked tokens: the stolen key's reply counted, so with two or three regions one outdated gateway sufficed. `test_outdated_gateways_do_not_confirm_a_replaced_key` reproduced it on real processes.

| Option | Outcome |
| --- | --- |
| Count neither the key in question nor a standby's gateway | Considered. A gateway that reaches none of its replicas is the node most likely to have missed the revocation, so no count of them shows anything. With two regions nothing would be left to count |
| Health without a token | Considered. It publishes the replicas' states |
| A proof of knowledge of the token's signature | Considered. It is new cryptography for one call |
| **Delete the fallback** | Built. Without a majority anywhere no gateway has a lease, so it gave access to health alone. Open connections, the admin ports and the metrics still show that |

A promoted standby's gateway needs a majority of the region in which it runs for its lease, and that majority's proof covers it. `test_standby.py` starts a command in that state.

**What a client cannot decide.** Suppose that most replicas of a region have not heard of a revocation. They, their gateways and a client that reaches only them and the stolen key
see the same messages as if the key were valid and the other regions unreachable. In that second case the control room must still be able to curtail. So a revocation binds only once most replicas of each region have it,
which is also what `token revoke` requires. Accepting only the gateway's own region and its standby's (considered) would shrink "each region" to those two. It would also hide the health of every region that lacks a majority from a new process.

## What it costs, and what remains
- A new process that reaches no gateway with most of its replicas cannot read even health. It cannot tell that from a stolen key. The error says so.
- A command's first connection takes one more round trip and imports `cryptography`.
- A replica signs by its own manifest, which may be old. Requiring that it has caught up (considered) would lock out the control room of a region that restarts alone.
- HTTP requests carry the token without a proof.

`tests/identity/test_key_proofs.py` has the rules, and `test_key_revocation.py` real processes.
