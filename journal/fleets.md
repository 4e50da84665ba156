# Fleets

## The problem

An operator has about 650 sites. Each needed its own token, two connections and a daemon of 69 MiB, which makes 44 GiB. The aim: one token, one
connection, one process under 1 GiB, and an interval for all sites in under 10 s on four cores, with every guarantee of a single site.

## How a request names its site

| Option | Result |
| --- | --- |
| A site field in each request record, checked by the gateway's kernel | Only considered. Admission, pauses, receipts, watches and revocations are all kept by connection, in the kernel and in the client. Each would need a second, per-site form |
| A `FLEET` principal that every handler checks | Only considered. Several handlers refuse `role is SITE` and allow the rest, so a new role would have read staff data by default |
| **`TOKEN~N`, which the verifier turns into site N's principal** | Chosen. No handler sees a fleet, and a bare fleet token is refused everywhere but in FLEET_HELLO. HTTP, the command line, the model server and the readings worked with no change |

A token has one revocation generation, the highest of its range. A site's new generation was the Unix time or its own previous one plus 1, so a
revocation in the same second as another site's would have missed a fleet token issued between them. It now exceeds all of the operator's.

## One connection

A fleet's connection carries numbered streams, and each stream is an ordinary site connection at both ends. Failover, pauses and the delivery of
revocations are therefore the tested code. The costs: each site still sends its own PING every 5 to 10 s, and Python parses the frames.
Two rules are new:

- A paused stream holds its input (8 MiB for a connection), since pausing the socket would stop all sites for one site's rate limit.
- The sites' links time out one by one, and each successor would have kept a dead connection open. A new stream replaces a connection that has owed a reply for 8 s.

## One process

`python -m benchmarks.fleet_cost`: 650 data centers, each with a job that it moves to a cheaper region, on a two-region cluster. Everything shared two
cores of a machine with a load average of 65 to 100, so the times are upper bounds.

| Measure | Result |
| --- | --- |
| Peak memory | 266 MiB |
| Starting every site and deciding once, three runs | 36, 45 and 43 s of CPU; 60, 66 and 56 s elapsed |
| Between decisions | 0.51 cores, for the daemons' polls of their files and clocks |

**The 10 s are missed.** My guess of 15 ms for a decision came from a prototype with 570 sites in 7.5 s, which had no files and no `apply_command`. The profile of
100 sites is flat: forecasts 15%, the plan 14%, turning it into commitments 16%, releasing unused shifts 8%, starting the site 12%, spawning `apply_command` 9%, writing
files 9%. So the limit is one interpreter, and what stands in the way is that the process uses one core. Four worker processes behind one API would divide the time by four,
at the cost of a proxy and four connections. That was only considered: four fleets with a quarter of the range each do the same today.

Instead the sites decide 40 ms apart, so the first of 650 decides 26 s earlier than a lone daemon would. All at once, each request's answer would wait behind
hundreds of plans, beyond its timeout of 2 s. An early decision is safe, because the daemon confirms its shifts again before their load starts.
