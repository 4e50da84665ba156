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

## One process, the first design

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

## Four workers

The figures above mix the start with a decision. Taken apart, with 200 running sites, a decision cost 25 ms of CPU but 45 ms of the event loop's time. My guess of a flat
profile was wrong for the elapsed time: under the profiler, uvloop's fork for `apply_command` blocked for 11 ms, and ten fsyncs for 6 ms. Two intervals each, at a load average above 100:

| Change, in this order | CPU for a decision, ms | Elapsed, ms | Idle cores |
| --- | --- | --- | --- |
| Before | 26, 25 | 48, 42 | 0.18 to 0.25 |
| `Popen`, which uses vfork | 20, 22 | 30, 37 | 0.26 |
| Polls that read the commitments' times, and build no setpoints | 19, 18 | 40, 37 | 0.13 |

That leaves 12 s of CPU for 650 sites, so one interpreter cannot meet the target.

| Option | Assessment |
| --- | --- |
| Trim forecasts and SQLite, and sync files in threads | Only considered. It might just reach 10 s for sites with one job, and every save would become a point of interleaving |
| One event loop, and plans in a process pool | Only considered. Forecasts and plans are under half of a decision |
| **Forked workers, by site number modulo their count** | Chosen. A worker is the former fleet, with its own connection. The parent holds the lock and forwards the API |

`python -m benchmarks.fleet_cost`, with the cluster on the same four cores, at a load average of 60 to 140. The versions ran one after the other, since an interval takes 5 minutes:

| Measure | 260d059f | Four workers |
| --- | --- | --- |
| From an interval's first decision to its last, s | 31.4, 36.3, 32.0 | 7.6, 8.9, 8.6 |
| The last decision's lead, of 15 s | 9.2, 4.2, 8.7 | 13.8, 12.5, 12.7 |
| `--once`, s | 42.9, 47.6, 43.6 | 8.2, 7.8, 8.5 |
| Resident memory, MiB | 272 | 714, or 240 with shared pages divided |
| Idle cores | 0.8 | 0.5 |

Tests shared the cores during the first two old intervals. The spacing alone accounts for 26 s and 6.5 s. While a second fleet solved integer programs on the same cores, `--once` took 78, 14 and 11 s, and 43 sites of the first run stayed at home.

The first version lost the workers' logs, because the log thread does not survive a fork. No test read them; a walk through the commands found it.

## Solves off the event loop

HiGHS releases the GIL in SciPy 1.15 and 1.17, so a thread suffices. The difficulty is that a revocation, a limit or the equipment's answer changes the site's state meanwhile.

| Option | Assessment |
| --- | --- |
| Lock the site during a solve | Only considered. Every callback would have to wait, the site's own revocations too |
| Solve on a copy, and adopt the copy | Only considered. A field that the adoption forgets is a wrong answer |
| **Solve on a copy, then repeat the change on the loop and reuse results with equal inputs** | Chosen. After three changes in a row it solves on the loop |

| Vans with minimum powers, three seeds | Longest pause of the loop before, s | After |
| --- | --- | --- |
| 8 | 2.06, 2.07, 0.37 | 0.013, 0.014, 0.013 |
| 200 | 0.68, 0.66, 0.64 | 0.031, 0.032, 0.038 |

All six plans cost the same as before. With 200 vans a decision took 1.2 s instead of 0.7, beside a probe that competed for the GIL.
A worker has one solver thread, since the timeout is in elapsed time and concurrent solves would find worse plans. So its slow sites decide 2.5 s apart.
An admission that is repeated after a progress report, a late `apply_command` or a lowered cap still runs on the loop. It needs the program only if no single run fits.

With 100 depots of eight vans, an interval took 73 and 69 s, and the last decision was 1.1 and 5.3 s before its start, in 941 MiB. The first run shared its cores with another fleet, and the second ran at a load
average of 190. A plan then took 2.9 s, so the delay grows with each site, and the manual allows only the 25 for each worker that were measured. A spacing of 3.5 s should allow 70, but was not tried.
