# Revoking keys for clients and the administrator

Superseded in part by [key proofs](key-proofs.md): a client checks a gateway's key before it sends its token.

## The problem

The manual warned that clients trusted a replaced gateway's certificate until it expired, up to a
year. Its holder could collect tokens, a control room's included, and answer `accepted` for shifts
that no line had booked. The administrator's certificate could not be revoked at all. Reading the
approval code showed a third gap: approving an old join request with `--replace` reinstated its key.

## Options

All but the chosen one were only considered.

| Option | Outcome |
| --- | --- |
| Clients accept only the keys in their manifest, as nodes do | A client with an old manifest would refuse the replacement and keep the stolen key. A new administrator's key could not publish the revision that lists it |
| Certificates that last a day | The authority would have to be online, and its outage would stop every region |
| Gateways show a recent signature of another region's node | This alone bounds the time for a client that reaches nobody else. But a region that is cut off for longer would lose its sites, and with them the delivery of curtailments |
| An X.509 revocation list | A second signed file to distribute, with every serial number of each key |
| **The manifest lists every key that a revision dropped, and clients fetch newer manifests** | One rule covers replaced nodes, removed nodes and the administrator. A key that is newer than the client's manifest still works |

## How a client learns

WELCOME carries the revision, so a current client pays no round trip. Pushing the manifest to every
connection (considered) would make a gateway encrypt it for all of its sites in one turn of its loop.

A client that is connected to the stolen key would never hear of the revision, so it also asks a second
gateway every 150 to 300 s. By calculation that is 40 handshakes a second for 9,000 sites with one
region each. It asks its own gateway first, because the second may be the stolen one.

## What remains

A client with an old manifest sends its token to whichever gateway it tries first, which may be the
stolen one. Asking a second gateway before every first connection (considered) would double the
handshakes of each command, and whoever can redirect the traffic can block that question.

## Details for maintainers

**What the manual does not protect.**

- **Former members' keys.** An operator remains a member, and can be one of the deviating ones, until the other operators have the
  manifest without it. Its signatures count for the rounds until it left, and for later ones in which they signed that it was still a contributor or member.
  Remove at most 5 before the nodes have the new manifest. An unerased key share counts toward the 10 that
  decrypt recorded rounds of its epoch, and dishonest aggregators can delay the next epoch.

**When the Python client asks for a manifest.** It asks with every listing and every
call to all regions, before it refuses an unknown name, and on `AsyncClient.refresh_manifest()`. At least every five minutes it asks until two
gateways have replied, because one with a stolen key would hide the revision. It stores each revision in its directory, or only in memory if it was
given `load_alliance(directory)`. Before it sends its token, it has the gateway prove its key, which needs
most replicas of one region. A client that can reach none of its gateways needs a new copy of `alliance.json`.
`AsyncClient.is_connected` does not fetch the manifest, so await `refresh_manifest()` before you pass it a newly added region.
