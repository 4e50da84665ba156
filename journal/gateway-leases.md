# Gateway leases

## Problem

Nodes verify tokens locally. A gateway that `cerise token revoke` could not reach, or that came back with an old disk, accepted the token until
it heard from a peer, although the command had reported success. [An earlier entry](bugs/identity/unreached-node-accepts-revoked-token.md) gave this up,
because a lease "would stop every node that is cut off". That costs a gateway nothing: without most of its replicas it can decide nothing.

## The rules

1. A gateway pulls revocations from each of its replicas every 10 s. Its lease ends 30 s after the *start* of the oldest pull of a majority, by `CLOCK_BOOTTIME`.
2. A replica's reply counts only once, since its start, it has pulled from a gateway of its region with a lease, from most replicas of another
   region, or from most replicas of its own whose replies count. `cerise node resume` replaces that, since the administrator vouches for the disks.
3. The command needs the entry on the disks of a majority in every region. It then waits until each gateway has it, or 31 s have passed.
   After a full wait, that majority must still consist of the same processes.

**Argument.** Let the majorities be complete at time T. Every lease that is valid after T + 30 s rests on pulls that began after T, from a majority,
so one of them is from a replica that stored the entry. If that replica has restarted since, it has caught up under rule 2: another region's
majority includes a holder, and a gateway with a lease has the entry once the command has succeeded. During the wait a gateway with a lease may still lack it,
and so may a replica that catches up from it. Rule 3's last check excludes that replica.

## Options

| Option | Result |
| --- | --- |
| Short-lived tokens | Only considered. Each operator's single node would become a point of failure for its sites' shifts |
| Revocations in each region's log | Only considered. It changes the log's format and the recovery, and a gateway would still need a lease for what it serves from memory |
| Replicas sign each lease | From the initial plan, not built. Mutual TLS authenticates the reply, and only a client's check would need a signature |
| Any majority counts | The initial plan. With holders A and B, a restored B and C renew the lease without the entry. Hence rule 2 |
| A replica catches up from both other replicas | Only considered. With one replica dead, a restart of another would stop the region's gateways |
| A replica catches up only from another region | Only considered. A quick restart in an isolated region with one dead replica would stop curtailments there. The gateway's lease covers that case |
| Close connections with `unavailable` | Only considered. Clients reconnect within 500 ms, so thousands of handshakes a second would compete with the renewal |
| **Drop the leader** | Chosen. Every released client already fails over from `no_leader`, an unanswered PING and 503, and connections stay open |

## What is easy to miss

- **A paused gateway reads before its timers run.** So the lease is compared with the clock once for each group of reads, and for each HTTP
  request. The request kernels are unchanged.
- **Requests wait for a leader.** One that was sent after the command succeeded would be forwarded with the next lease. So a gateway without
  a lease answers all waiting requests when it adopts a revocation, which always precedes the renewal.
- **Downloads were authenticated once.** The HTTP server now authenticates before each 64 KiB of any streamed response, also on operators' nodes.
- **Disks are health too.** The first version answered 503 on every path, and the dashboard's test of low disks failed. It also closed each HTTP connection.
- **The command's manifest can be old,** and lack a gateway or the activation. It fails if a node's newer manifest differs in either.
- **Activation.** Before it, a gateway pulls nothing and needs no lease. It then grants itself the first 30 s. Replicas catch up under either
  version, since a pull is all that they need, so the activation causes no burst of handshakes.

## Limits

- A region that restarts as a whole while it reaches no other now serves no reads either, until `cerise node resume`. It cannot tell itself from a restored copy.
- Old disks in two regions at once can hide an entry from a majority. So can replaced replicas that still run, for a gateway with the old manifest.
- A gateway that has not learned of the activation needs no lease. It gets the manifest from any node that it reaches.
- A gateway with 2,000 other entries of the operator drops a new one. The command reports that only if it reaches the gateway.
- Operators' nodes have no lease: a partition must not cost sites their models. A successor that one issues has the revoked ID and generation.
- Superseded by [key proofs](key-proofs.md): a client does not check the lease, so one with an old manifest still sends its token to a replaced gateway. That check was only considered. It conflicts
  with health, which needs the token exactly when there is no lease, and a client whose manifest has none of the current replicas' keys must still connect.

## Tests

`tests/identity/test_leases.py` has the rules, `tests/gateway/test_lease.py` a gateway whose lease ends, and `tests/cluster/test_gateway_leases.py` real processes.

## Details for maintainers

**When a restarted replica's reply counts.** A replica's disk may be old, so after each start its reply counts only once it has pulled from one of these:

- a gateway of its region that has a lease
- most replicas of another region, or of its own if their replies count
- another region's promoted standby, [while that serves alone](bugs/identity/promoted-peer-grants-no-lease.md)
