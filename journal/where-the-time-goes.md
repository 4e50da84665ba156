# Where the time goes

The main job at full size: 25,000 requests a second from 9,000 sites, on 18 servers of 4 cores. [Separate machines](separate-machines-0.5.0.md) has the method. Both runs were disturbed.

- **A:** 15 minutes on Zen 5, with two gateways in a region (c3c64802).
- **B:** 7.5 minutes on Zen 4 and much busier hosts, with three (08adbf36 with 2af40ef9). Only B recorded the phases' histograms, from which their percentiles are interpolated.

| What | A | B | Limit, and how it was counted |
| --- | --- | --- | --- |
| **An acceptance:** typical; slowest 1%, ms | 48; 124 | 71; 245 | 41: 30 between regions, round trips of 2 to the gateway and to the leader, and three commits of 2.3 |
| `benchmarks/floor.py` on the same machines | 47; 84 and 51; 108 | 89; 244 | The same |
| **Phases:** typical; slowest 1%, ms | Means of the regions | | |
| The generator sends | | Under 0.5; 29 | 0 |
| A batch waits for its entry | Under 0.1 | 0.1; 1.2 | 0 |
| A commit. An acceptance has three | 2.3 to 4.0 | 4.5; 43 | 2.3: a round trip of 2, and a write, which took the disks 0.1 to 0.3 |
| Until another region acknowledges, with its commit | 35.6 to 35.9 | 39; 94 | 32.3 |
| All of a request inside its gateway, lookups included | 41 to 50 | 60; 177 | 39 for an acceptance |
| **By machine:** half; 90%; last, of the typical time in ms | | | |
| A commit, by region | | 4.7; 11.6; 17.9 | |
| Acknowledgement, by region | | 39.2; 39.7; 39.9 | |
| Inside the gateway | | 60; 83; 96 | |
| An acceptance, by load machine | | 68; 79; 86 | |
| **A server's four cores,** mean share from `/proc/stat` | | | |
| Computing, in user mode | 7% | 8% | |
| Sending and other work in Linux, with interrupts | 22% | 23% | |
| Of both: the nodes; the tunnel's main process | 9%; 8% | 12%; 9% | |
| Waiting for the disk. In B it was busy 24% of the time | 3% | 3% | |
| Idle: waiting for messages | 57% | 42% | |
| Withheld by the host: half; 90%; last machine | 7%; 19%; 28% | 17%; 54%; 64% | 0 |
| **The busiest leader's loop:** running; waiting for a core; waiting for events | 40%; 15%; 45% | 55%; 16%; 28% | 42% running: the floor's on one machine |
| **Why the last were last** | Slower machines. 84% of the late requests were sent while a load machine had lost over one core, and 15% while a server had lost over two | Slower machines. Two of north's three lost 2.5 cores throughout, so north was last in its commits and its gateways, and its acceptances took 101 ms against 55 to 73 | |

## Reading it
The typical acceptance takes 1.2 and 1.7 times the limit, and nearly all of it is waiting for the network. Less computing would gain little. The slowest 1% take 3 and 6 times the limit, and follow the hosts.
One slow machine in a region costs little, since the leadership moves and two replicas commit. Two cannot be hidden by three replicas. Five would hide them, which was not run.
A leader also waits for a core 15% of the time on a machine that is half idle. Linux presumably wakes it on the core of the tunnel, whose priority is higher; [pinning](scale.md) once gained nothing.

## The limits that were pushed

| Direction | Reached | What stands in the way, and the measurement |
| --- | --- | --- |
| Load, on 30 servers | 125,000 a second: 2.5% late, and 30% around two failovers. 250,000: 65% | The source leader's one loop. At 125,000 it runs 0.76 of an undisturbed core, 0.27 of it for row searches, while its followers run 0.26. A disturbed successor stays saturated ([the runs](separate-machines-0.5.0.md#five-and-ten-times-the-load)) |
| Load, on one 32-core machine | 300,000 single requests a second for 7 s, with a variant; 797,000 in batches | [Gateways and generators](single-requests.md), which are within twice the cost of their TLS messages; [the leader's loop](batch-roofline.md#what-stands-in-the-way), at four times its limit |
| Machines | 30 servers and 19 load machines, 90,000 sites | More gateways help only until that loop is full. The benchmark checks at most 100 million requests, so ten minutes at 250,000 were not run |
| Data | 37.5 million requests in a run, and 1.7 GB on the fullest disk | Nothing at this size: latency at the rated load was flat for 15 minutes. [Two days of files](row-search.md) cost 28 µs for a row, against 11 here, so at five times the load threads would have to take some (calculated) |
| Bad traffic | Full lines at the rated load: none late. Twice what 30 servers carry: no wrong answer | Rejections are timely only while gateways and senders have cores. At 250,000, 28% were rejected, and a further 37% were late |

## Ten times the load, on one machine
`benchmarks/leader_age.py --period 20 --duration 185 --rate 250000` on a dedicated 32-core machine: 20 cores for the 18 replicas and the gateways, 10 for load generators and 2 for proxies.
- **C:** de03cabd. Its host withheld 2.9 cores, so it was disturbed. It had no violation. It had collapsed after 30 s, so five minutes were not run. Its columns are seconds 0 to 20, and 80 to 100.

| What | C, young | C, aged | Limit, and how it was counted |
| --- | --- | --- | --- |
| **Decided a second;** late, in the whole run | 138,000; 63% | | 520,000 by [the cost of the TLS messages](single-requests.md#roofline) |
| **An acceptance:** typical; slowest 1%, ms | | 161; 47,000 in the whole run | 32: the round trip of 30, and three writes of 0.7 |
| **Phases:** typical; slowest 1%, ms | The median region, and the slowest | | |
| A batch waits for its entry | 0.1; 2, and 0.1; 11 | 0.1; 13, and 0.1; 46 | 0 |
| A commit | 3.0; 24, and 3.9; 28 | 4.7; 37, and 7.7; 62 | 0.7 |
| Until another region acknowledges | 40; 98, and 42; 96 | 52; 196, and 59; 193 | 30.7 |
| All of a request inside its gateway | 59; 170, and 68; 170 | 113; 200, and 118; 199 | 32 |
| **The 32 cores:** computing; sending and other work in Linux | 12.9; 11.9 | 15.3; 8.6 | |
| Waiting for the disk; idle; withheld by the host | 0.4; 5.1; 1.3 | 0.4; 5.2; 3.1 | |
| **South's leader,** the busiest source: running; waiting for a core; searching rows | 0.57; 0.29; 0.06 | 0.61; 0.30; 0.22 | |
| **Central's leader,** the busiest transit region: the same | 0.54; 0.32; 0.07 | 0.61; 0.31; 0.32 | |
| Central's rows a second; µs for each, in wall time | 10,000; 7.0 | 27,000; 11.7 | |
| The busiest gateway; the busiest load generator | 0.63; 0.91 | 0.51; 0.97 | |
| Rejections a second | 2,800 | 25,000 | 0 |
| **Why the last were last** | Faults of the host, and a burst of rejections in the first 8 s | Waiting for others. 57% of the late requests left their generator late, and 24% were rejected. Every burst began in south | |

The two busiest loops are runnable 0.9 of the time, and wait for a core for a third of that, although about three of the servers' cores are idle. So they have no slack, and searching takes a third to half of the time that they run.
The generators have none either: once rejections begin, they fall behind and do not recover.

## Ten times the load, with the lookahead
The same load on 43 servers, in seconds 330 to 360 of [two runs](search-lookahead.md#on-43-servers). Both were disturbed.
- **D:** 20c9205d on Zen 5, where south's leader had a slow machine.
- **E:** 5697c2de with two search threads, on Zen 4.

| What | D | E | Limit, and how it was counted |
| --- | --- | --- | --- |
| **Late** in that period; in the whole run | 14%; 5.5% | 2.9%; 4.4% | |
| **An acceptance** in the whole run: typical; slowest 1%, ms | 78; 215 | 73; 206 | 41, as above |
| By load machine: half; 90%; last, of the typical time | 78; 79; 80 | 73; 76; 80 | |
| **Phases** at south's leader: typical; slowest 1%, ms | | | |
| A batch waits for its entry, and for its rows | 9.1; 56 | 3.0; 17 | 1: one entry |
| A commit | 6.0; 33 | 5.3; 16 | 2.3 |
| Until another region acknowledges | 42; 84 | 42; 82 | 32.3 |
| All of a request inside its gateway, in all regions | 70; 185 | 71; 173 | 39 |
| **South's leader:** running; waiting for a core; searching on the loop | 0.74; 0.06; 0.08 | 0.72; 0.07; 0.03 | 0.45 for its records |
| Its search threads, cores; µs for a row | 0.79; 16 | 0.95; 18 | 0.32; 6 |
| A gateway's loop: half; 90%; last | 0.29; 0.35; 0.41 | 0.33; 0.44; 0.52 | |
| **A gateway's 3 cores:** computing; Linux and the tunnel's sending; disk; idle | 0.27; 1.03; 0; 1.52 | 0.31; 1.04; 0; 1.26 | |
| Withheld from a replica's machine: half; 90%; last | 0.06; 0.35; 0.77 | 0.16; 1.28; 2.22 | 0 |
| **Why the last were last** | More work on a slower machine. South's one search thread was saturated, and 95% of the late requests were south's | Slower machines. Nine tenths of the run's late requests fell around four handovers, while followers lost up to three cores | |
