# A rolling restart without late answers

## The problem

Restarting every replica and gateway at 25,000 requests a second made 3,680, 8,790 and 9,728 of 2.1 million answers late, on a quiet 32-core machine. About 100 in each run had no answer at all.

The figures already pointed away from the replicas. Acceptances took up to 630 ms at p99.9, but a gateway answers within 200 ms of reading a request, and no region paused for more than 59 ms. So requests waited before a gateway read them.

Restarting only gateways confirmed it (two regions, 3,000 sites, 8,000 requests a second, a shared machine). The late answers took up to 1.2 s and clustered in the 2 s after each region's second gateway stopped, when it held all of the region's sites. It closed 750 connections a second, more than the other gateway could authenticate in the time that it spares for handshakes, and each site's requests waited in that queue. The unanswered requests had crossed the close on the wire; the client library repeats those, and the load generator does not.

## Options

| Option | Outcome |
| --- | --- |
| Close more slowly | Considered. Each site still waits for one handshake, and a request can still cross the close |
| Give handshakes more of the loop | Considered. It moves the delay to the connected sites |
| Let the load generator repeat requests | Considered. It would hide 100 requests and none of the waiting |
| **GOAWAY: connect first, close afterwards** | Chosen. The old connection carries requests until the new one is authenticated, so the handshake's duration no longer matters |

The notices are still paced, over at most 5 s, because handshakes take CPU time from the other gateway and from the clients. A client that ignores the notice is closed 2 s later, as before. The cost is that a gateway with 1,500 sites takes about 5.5 s to stop instead of 2.

## Results

Two regions and 3,000 sites on a shared 32-core machine, restarting all four gateways. Other work disturbed every run, and old and new were not alternated.

| Version | Requests a second | Late | Connections lost | Note |
| --- | --- | --- | --- | --- |
| Close first | 8,000 | 26,177 | 4,500 | A run that restarted only replicas, just before, had 15,913 late, many of them away from any restart |
| GOAWAY | 4,000 | 5 | 0 | |
| GOAWAY | 8,000 | 9,490 | 0 | Logs in memory. The six replicas restarted too, with no late answer; all came during one gateway's stop |
| GOAWAY | 8,000 | 24,598 | 0 | Logs in memory. The load generator ran up to 989 ms behind its schedule; no region paused for more than 39 ms |
| GOAWAY | 8,000 | 0 | 0 | Logs in memory |

A handshake costs the generator about 2 ms here, so with two generators a migration takes them from 45% to 75% of a core, and any other load puts them behind. Real sites each make one handshake on their own machine.

The one run at full size is void: its virtual CPUs waited 2,922 s for the host and ran for 1,432 s, and 3.1 of 3.4 million answers were late. Two shorter runs on that machine were as late before any restart. Even so, no connection was lost and no promise was violated. The target is therefore not yet confirmed at 25,000 requests a second.

A follower that rejoins with an empty disk under full load once gave 1,638 late answers. The mode `wiped` repeats that, but no run of it has been on a quiet machine, and the cause is unknown. Of two runs on the shared machine, one had no late answer after the rejoin, and one had about 1,000, from 1.5 to 2.4 s after the follower was ready.
