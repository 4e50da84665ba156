# Identity: keys, manifest and revocation

Fourteen competing companies need mutual authentication without handing a private key to anybody,
and 9,000 sites must be able to reconnect at once.

## Handshake cost

The plan was to choose the certificate key type with the fastest handshake. The first measurement
showed about 3 ms on the server for every key type, so the key type was the wrong guess. The time
was in the key exchange: the test machine's OpenSSL configuration lists P-384 first, for which
OpenSSL 3.0 has no optimized code path here.

CPU time of one server-authenticated TLS 1.3 handshake over memory buffers. Python 3.11.7, OpenSSL
3.0.19, a shared 32-core machine; the range of three alternating runs of 300 handshakes.

| Certificate | Key exchange | Session tickets | Server, µs | Client, µs |
| --- | --- | --- | --- | --- |
| P-256 | system order (P-384) | 0 | 3,594-3,648 | 4,380-4,465 |
| P-256 | P-256 | 0 | 429-439 | 960-987 |
| P-256 | X25519 | 2 | 410-417 | 867-885 |
| **P-256** | **X25519** | **0** | **344-347** | **842-879** |
| Ed25519 | X25519 | 0 | 344-351 | 836-888 |
| RSA-2048 | X25519 | 0 | 776-784 | 792-815 |

Selecting X25519 gained a factor of 10 on the server, and dropping tickets another 16%. Ed25519 ties
with P-256, and browsers do not accept its certificates, so nodes use P-256. The cost: a client that
offers only NIST curves cannot connect. From OpenSSL 3.5 the system's order is left alone, because
Python can name only one group and that would disable the post-quantum hybrid. That case was not
measured.

## Certificates travel in the manifest

The first design had approval return a certificate file for each node. Renewing 49 nodes would then
be 49 exchanges between companies every year. Certificates are public, so the signed manifest now
contains them: approval and renewal are each one new revision, and a node that finds a certificate
for its own key loads it into its live TLS contexts. This adds about 1 KB for each node to the
manifest.

A replaced machine's certificate is still valid, but nodes refuse a key that the manifest does not
list. We took that to remove the need for a revocation list. It did not for clients or for the
administrator: see [key-revocation.md](key-revocation.md).

The cluster ID is a hash of the authority's key instead of a random value, so comparing one short
string authenticates the first manifest.

## Revocations are signed by operators

The first design kept revoked tokens in the manifest. An operator would then have needed the
authority, a different company, to lock out its own stolen token. Revocations are now a grow-only
set of entries signed by the token's operator, which any node may relay.

| Distribution | Result |
| --- | --- |
| Push from the command, plus a pull from one random peer every 15 s | Chosen. In force on reachable nodes when the command returns; the others converge. |
| Through the Raft logs (only considered) | There is no global log, and gateways would depend on a majority to learn of a revocation |
| Over the admin port (only considered) | That port has no TLS, and it would expose metrics to competitors |
| Short-lived tokens alone (only considered) | Every site would depend on its operator being up |

## An operator's signing key never changes

Model certificates are verified against the manifest's keys, so replacing one would invalidate
published history. A lost or stolen signing key means that the operator leaves and joins under a new
name. Keys with validity ranges were only considered.

## Fuzzing

Each target ran for 121 s under a 1 GiB limit (`python -m tests.fuzz.run_fuzzer TARGET`), and none
found anything. Node certificates are parsed by OpenSSL, which was not fuzzed.

| Target | Executions, millions |
| --- | --- |
| `topology` | 3.8 |
| `manifest` | 6.8 |
| `authority-certificate` | 3.2 |
| `token` | 11.7 |
| `signed-token-claims`, signed again after each mutation | 2.1 |
| `join-request` | 17.0 |

## Following the deployment page on separate machines

At 839ef15, 49 nodes on 18 machines generated their own keys and joined by request, approval and
installation. A nineteenth machine booked a shift with curl, and 14 operators published a model every
30 s. The packages were copied instead of installed with pip, and systemd was not used.

No command failed, but the page left out the import of history: four rounds published the same
digest, because a network without examples takes no step. The digest changed in the first round after
`cerise data import`. The page also told readers to remove the `[training]` table, whose period cannot
change later, and called no file secret although one is a token.

## Details for maintainers

**Who may use each listener.**

| Listener | Who may use it |
| --- | --- |
| Gateway | Tokens, by their role |
| Replica | Its region's gateways and replicas. Another region's replicas, only for that region's stream |
| Aggregator | Its peers, and each current operator as itself. Gateways and the administrator may read rounds and models, and the administrator may retry a round or rotate the key |
| Operator | Its own sites' tokens, for models, readings and renewal, and its other tokens for `/v1/sites` |
| Manifest port | Any certificate that is not revoked. What it carries is signed. Only the administrator may read a node's status there, or prepare a recovery |
| Admin port | Anybody who reaches it. It is read-only, and on loopback by default |
