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
