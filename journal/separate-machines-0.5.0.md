# The compiled data plane on separate machines

## The question
On one 32-core machine, two runs of 310 s with a paused machine had no late decision (4fc6f81b). That machine
cannot answer three things, because its servers share idle cores, one disk and a loopback network, and its load
generators cannot send ten times the load for minutes:

1. Does an aged store keep the deadline for 15 minutes when a replica and a gateway share 4 cores, and does a successor carry the load there? The smallest cluster is the 18 servers of a real alliance, and 4 machines for the load.
2. Do 30 servers carry 250,000 requests a second from 90,000 sites for 10 minutes, and what fills first?
3. Which machines does five times the load need?

[The manual](../docs/performance/scale.md) has the main figures, and [where the time goes](where-the-time-goes.md) the profile. This entry has the method, the other runs and the mistakes.

## Method
- `cerise init --generate-remote-keys`, and `cerise node run` with default settings. Line limits were ten times the default for the larger loads, so that refusals did not make them cheaper.
- Each shard checks every answer of its own sites. The shards' accepted shifts were then summed by line direction and interval, and compared with the lines' totals: 9,216 cells, none different, in every run.
  The run with full lines was also merged and checked as one history, after the load machines' clocks had been stepped together. They had drifted by up to 49 ms in 30 minutes.
- Each machine recorded `/proc/stat`, `/proc/diskstats` and its main threads' `schedstat` every second, and the nodes' metrics every 20 s.
- The first cluster had Zen 5 cores and the other two Zen 4, which could not be chosen. **All runs but that with full lines were disturbed,** and a machine's mean steal time was up to 2.6 cores. Writing 10 GB of each machine's memory beforehand did not prevent that.

## The rated load
Release 0.4.0 had 8.3% late in ten minutes, and 144,943 after a silent machine. On other, equally shared machines that is now 0.33%, and the p50 was 46 to 54 ms in every minute. Searching rows no longer grows with the store.

| Seconds of the 15 minutes, give or take one, in which | Seconds | Late |
| --- | --- | --- |
| A load machine lost over one core | 310 | 62,170 |
| Otherwise, a server lost over two | 346 | 11,194 |
| Otherwise, a server lost over one | 234 | 728 |
| No machine lost over one | 10 | 0 |

So most of the result measures the load machines. The floor suffers far less from the same hosts (0.024% and 0.005%), and that is not explained. Two untested reasons: its generator has no sessions, so a backlog costs it nothing more,
while a generator that stalls takes its gateways for silent and repeats requests in Python; and its runs were shorter, while most late requests fell in three episodes.

- **Silent machines.** On Zen 5, the elections took 6 to 11 ms after 29 to 36 ms of silence. The 33 late and 130 refused of one trial came 2.5 s after the cut, when the successor was silent for about 0.1 s without much steal time. That was not traced, and the other trials do not show it.
- **Two gateways are too few for shared hosts.** In the trial with 25,043 late, the leadership left the disturbed machine after 1 s. But it had the only gateway and one of the two remaining replicas, so every request and commit still needed it. The manual now asks for three gateways.
- **Handovers.** The 15 minutes had 16 changes of leader without a fault. Six were in coast, where all three hosts were noisy. A handover cannot help there, and 13,000 were late in that region's episodes.
- **A second cluster, with three gateways, was too noisy to show their gain.** Four servers lost 1.7 to 2.6 cores throughout, two of them in north, whose commits took 20 ms. In 450 s, 1.9% were late, against the floor's 4.3% in 90 s.
  Its silent machines cost 965 and 729 late within 5 s. But 15 s after the first, about when the old leader had restarted, 11,000 were late within a second, and the leadership moved again. That was not traced.
- **A false alarm.** In that run the summed totals first differed in half of the cells. One shard had read the lines an interval before the others, so its table began one column earlier. Aligned, none differed.

## Five and ten times the load
30 servers: 3 replica machines in each region, 7 gateway machines in south, 2 in central and 3 in coast. The three quiet regions have a gateway beside each replica. So had coast, except in the last two rows.

| Code | Offered a second | Seconds | Faults | Acceptance p50; p99, ms | Late | Rejected |
| --- | --- | --- | --- | --- | --- | --- |
| b8edc74b | 125,000 | 30 | | 82; 591 | 8.2% | 0.5% |
| | 250,000 | 40 | | 126; over 2,000 | 36% | 16% |
| | 125,000, after those two | 300 | Two | 116; 1,848 | 30%, and 23% before the faults | 15% |
| 08adbf36, traced, with three read budgets in turn | 125,000 | 180 | | 87; 480 | 5.9% | 0.8% |
| The same with two | 150,000 | 160 | | 92; 1,083 | 12% | 3.5% |
| 08adbf36 with the budget of 2af40ef9 | 125,000 | 300 | Two | 79; 830 | 13%, and 2.5% before the faults | 6.2% |
| | 250,000 | 150 | One | 199; over 2,000 | 65%, and 58% in the first 90 s | 28% |

The first three rows had other machines than the rest, so the fall from 23% to 2.5% is not the gain of one change.

- **Runs under a minute flatter.** Only then do most cancellations name sealed shifts: 24,000 rows a second on each of the two busiest leaders, or 0.27 of the loop.
- **Wrong guess: that threads should take more of those searches.** [The opposite was true](row-search.md#the-budget-is-half-of-the-loops-time).
- **A leader must not share its machine with a busy gateway here.** Coast's waited for a core 23% of the time, against 5 to 10% on a machine of its own, and had iterations of up to 270 ms. The tunnel runs at a higher priority, so real machines may differ.
- **Three gateway machines were too few for coast:** 10,000 requests a second each, at 125,000. One that lost 2.7 cores caused most of the late decisions before the faults. South's seven had 7,500 each.
- **Saturation sustains itself.** After central's failover at 125,000, the successor's machine lost 0.3 to 1.1 cores. From the seventh second on it made 74 entries a second instead of 750, a commit took 89 ms, and an iteration up to 400 ms.
  That began before the old leader restarted, and outlasted its catch-up by 13 s. About 60% of all requests were late meanwhile. [The trace](sustained-saturation.md) found three causes.
- **Long iterations are compiled ones.** In the traced runs, south's leader spent 8 to 15% of its time in iterations over 15 ms, of up to 81 ms. Its longest Python phase took 24 ms. They were probably several steps without a poll.
- **Overload has no bound on a cancellation's time.** At 250,000, sites closed 26,274 connections, and the slowest final answer came after 152 s.

**The ten minutes were not run.** `cerise bench shifts` admits 100 million requests, and a shard's checker has arrays for the shifts of all shards: by calculation about 230 bytes each, so 16 GB hold about 60 million.
Numbering shifts within a shard would remove both limits. Since 58% were late in the first 90 s, a longer run would not have changed the verdict.

## If one log cannot carry it
On these machines it cannot. At 250,000 offered, south's leader had an almost undisturbed machine and ran 0.84 to 0.89 of the time, with a commit of 6 to 10 ms, while 72% of the alliance's requests were not rejected.
Its followers ran 0.35 to 0.39, so more than half of its loop is work that only a leader does. Searching rows is 0.3 of the loop. [Several logs for a region](logs-per-region.md) would divide all of it, and are not built.

## Three gateways in a region
The manual's layout has run only on the noisiest hosts, for 450 s. The question, which one machine cannot answer for the reasons above: do its 18 machines keep the deadline for 15 minutes,
and when the busiest leader's machine goes silent on an aged store, compared with the floor on the same machines? It needs those 18, and one load machine for each of the floor's six generators.

The code was 6f8d512d, on Zen 5 cores. One load of 1,090 s had no fault for 900 s, and then four silent machines, 45 s apart. No shard had a violation, and none of the 9,216 summed totals differed.

**The machines were selected.** In a first run of the floor, four lost 0.6 to 2.0 cores, and 0.18% of its requests were late. Those four were replaced before the product ran. It was disturbed all the same:
two load machines lost 0.7 cores on average, and a server of south 0.6. So was the floor's second run, in which two of its followers' machines lost 0.9 and 1.5, and a load machine 0.5.

| Run | Seconds | p50; p99; p99.9, ms | Late | Server cores |
| --- | --- | --- | --- | --- |
| The product | 900 | 49; 101; 152 | 3,853 of 22.5 million | 7.4 |
| The floor, afterwards | 270 | 48; 82; 110 | None of 6.7 million | 5.6 |

That is a twentieth of the share with two gateways, but the hosts were quieter too, so it is not the third gateway's gain. No leader changed in the 15 minutes, and the busiest loop ran 0.50 of the time.
The late requests fell in 33 seconds, and five of the minutes had at most five. The whole load had 1,532 refusals with `timeout`, about 700 of them before the faults, and 135 with `region_unreachable`, whose time was not recorded.

| Seconds of the 15 minutes, give or take one, in which | Seconds | Late |
| --- | --- | --- |
| A load machine lost over one core | 621 | 3,820 |
| Otherwise, a server lost over two | 100 | 27 |
| Otherwise, a server lost over one | 131 | 6 |
| No machine lost over one | 48 | 0 |

The first row has 69% of the seconds, so it proves less than it seems. In the largest episodes, a load machine or a leader's machine mostly lost about two cores. But in the two with most timeouts, no machine of the affected regions lost one:
south and east did not hear each other for over 0.1 s, and a commit of coast took 49 ms. Neither was traced.

| Silent leader | Silence; election; until it served, ms | Late; `timeout`, within 3 s | The same within 25 s |
| --- | --- | --- | --- |
| Central, the busiest | 38; 8; 15 | 544; 722 | 544; 735 |
| South, the source of most requests | 28; 14; 21 | 98; 1 | 98; 6 |
| Central | 25; 6; 14 | 0; 1 | 48; 49 |
| South | 37; 10; not logged | 213; 9 | 230; 126 |

These counts of `timeout` include lookups and cancellations of shifts that had been refused so, about 0.6 a second. An average 25 s without a fault had 107 late. No restart of an old leader caused a burst, and no successor was saturated.

**The fault is not instantaneous.** Installing the partition took 0.2 s. In the first trial, the old leader still committed an entry about 60 ms after the other regions had last heard it, so its followers had no reason to elect, and those regions timed out.
The fourth has the same sign between south and north. So these trials are partly short partial partitions, which an election timeout cannot see. How many of the late requests that explains is not known.

Ten times the load was not run again: [the fix for saturated leaders](sustained-saturation.md) gains 8% in batches, and 28% of that load had been rejected.
