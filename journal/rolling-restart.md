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
