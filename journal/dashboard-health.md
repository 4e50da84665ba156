# What the dashboard calls healthy

**Problem.** The banner judged nodes, and one second of three counters. With 120 ms writes in one region, 280 of 280 shifts into it were refused
with `timeout` under the word "Healthy" (a review's figure): every node was up, every stream was reachable, and a refusal counted as a decision.
With occasional 429s the banner changed every second, the map ignored responses, and no figure showed rejections.

**Cause.** The gateways counted responses by status. `refused` is the right answer for a full line and a fault for a late vote, so no rule
on the status could tell them apart.

| Option | Result |
| --- | --- |
| Judge by commit latency or by the p99 (only considered) | Needs a threshold for each topology, and misses fast rejections |
| Count refusals by reason at the leader (only considered) | The counts move with the leader, and omit what a gateway sheds or never gets a decision for |
| **Count by reason at the gateway** | One increment for each refusal or rejection. It counts what sites were told. Also a metric, which the alert uses |
| Keep the window in the dashboard's server (only considered) | It refreshes only while a tab is open, so the first tab has no history either |
| **Keep 15 s of refreshes in the page** | The banner and the map use one function. The first refresh has nothing to compare with, so it does not say "Healthy" |

`timeout`, `region_unreachable`, `overloaded`, `no_leader`, `rebuilding` and `unknown` blame the alliance, and one of them is a warning for 15 s.
Five in a row with no other response in the region are an outage. A lookup of a refused shift is not counted, or an audit of old timeouts would raise it.

**Wrong guesses in the tests.** Eight batches of 1,000 did not overload a gateway, whose headroom is 8,192: the test booked 400,000 shifts and filled
the line before it saw a 429. It now sends 24 batches while the writes take 0.2 s. The timeout names no region, so each replica now
[times its own entries](bugs/dashboard/dashboard-misses-slow-region.md).

## A token that no gateway has checked

The dashboard verifies a token against its manifest, which may lack a revocation. While every gateway was down it showed the topology and the nodes'
states to such a token. It now answers 503 with "no gateway is reachable" until a gateway has accepted that token in this process. An open page keeps
showing an outage in full. A token that is revoked during the outage stays usable until a gateway returns.

## Details for maintainers

**The states of the banner.** A node behind a firewall shows as `unreachable`.

It reads every gateway, and its p99 covers all of their answers. The banner names each node with a fault:

| State | Meaning |
| --- | --- |
| `down` | The node refuses connections, or does not complete a handshake |
| `not answering` | The node completes a handshake, but does not report its status |
| `cut off from …` | The gateway cannot reach its replicas, its leader or a follower. Or the replica does not hear from its region's leader |
| `without a lease` | The gateway serves only health, because most of its replicas have not confirmed its revoked tokens |
| `low on disk` | The replica, aggregator or operator is below `min_free_disk_mib` |
| `refusing your token` | The gateway refuses a token that another in its region accepts |

The banner and the map also show, for 15 s, each gateway whose requests time out, get no decision or are rejected for overload or a missing leader.
A region that turns every request away is an outage. If it needs a command, the banner names it.

A token reads nothing until a gateway has accepted it. Once the cluster has refused it, so does the dashboard, until every region accepts it.
