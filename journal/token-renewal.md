# Token renewal

Site tokens last 90 days, and the deployment guide issues 643 with one command. So all sites of an
operator stopped in the same second, and nothing warned of it. Nobody could list the tokens, and one
could be revoked only with its file or its ID.

## What proves the right to renew

Every gateway that a site uses sees its token, so the token cannot be the proof.

| Option | Result |
| --- | --- |
| A random secret, whose SHA-256 is a signed claim of the token | Chosen. The operator needs no state, so an old or empty disk locks out no site. A token grows from 355 to about 500 characters |
| A secret that changes at each renewal (considered) | It would detect a copied secret. But a power loss between the answer and the write, or a restored site disk, would lock the site out, and the operator would have to keep state that must never be lost |
| A secret derived from the signing key and the token ID (considered) | Old tokens could get one. Their revocations end with their original expiry, and nothing in a token would say that it has successors |
| A key pair for each site (considered) | The only party that sees the secret is the operator, which can sign any token anyway |

The secret is a second file, because the documented examples send the whole token file as a bearer
token. A renewal changes one file atomically and invalidates nothing, so every crash leaves a pair
that works.

## Revocation

A successor keeps the ID and differs only in `exp`. So the existing check on the gateways covers the
whole chain, and the revocation file keeps its format. A revocation of a renewable token lasts 910
days: the longest lifetime, the grace period below, and that period again for a node that hears late.

Revoking a site by looking up its IDs in the list (considered) would miss tokens of earlier releases
and those that a restored disk has forgotten. Instead one entry with the ID `site-INDEX-N` revokes all
of a site's tokens with a lower generation, and a new token takes the highest N that its issuer knows.
Comparing issue times (considered) would let a token from a clock that was ahead survive. The command
lines of 0.1.0 and 0.2.0 read such a file and verified a token with the new claims.

## When

A site renews at a random point between a third and a half of the lifetime. With 90 days that spreads
9,000 sites over 15 days, and leaves 45 days for an operator's outage. An expired token is renewable
for 90 more days, for a site that was switched off.

After a long outage all sites are due at once, though their retries are spread over 5 minutes.
`python -m benchmarks.token_renewal` removes that spread and gives all 9,000 sites to one operator.
One run each, on a 32-core machine with a load average above 30:

| Connections at once | Until all are renewed and listed | Failed attempts | Operator CPU |
| --- | --- | --- | --- |
| 500 | 24.0 s | 0 | 14.2 s |
| 2,000 | 27.9 s | 2,317 | 14.3 s |

The second row exceeds the listener's limit of 1,024 unauthenticated connections, and the retries
succeeded. Renewals reach the list in batches, after the answer. A crash can therefore leave an expiry
in the list too early until the next renewal, but a full disk stops no site.

## Switching connections

A gateway closes a connection when the token of its HELLO expires, and a refused site brings its load
home. The site therefore opens a new client after each renewal and closes the old one, between two
plans. Gateways send unacknowledged revocations to every new connection, so none is lost. A frame that
replaces the token on an open connection (considered) would save two handshakes a month for a change
of the protocol.

## Without training

An operator's node used to do nothing in such an alliance. It now serves renewals only. An operator
without a `host` has no node, and `cerise token issue` warns of that. Renewal at the gateways
(considered) would show them the secret, and they have no signing key.

## Result

A daemon started from the command line, with a token of 3 minutes, ran for 326 s on a cluster of two
regions. It renewed twice, was killed with SIGKILL, and renewed twice more. It booked more load before
and after each of two expiries, and its load in the other region, read every 50 ms across each, never dropped.
With the operator stopped, Prometheus fired `CeriseSiteTokenExpiring`, and cleared it once the operator
had renewed the expired token.
