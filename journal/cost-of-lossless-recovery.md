# What the lossless recovery costs the request path

Cluster version 6 removes the fourth commit of an acceptance, and adds [protected outcomes](protected-outcomes.md), [stored line settings](line-settings.md) and
[gateway leases](gateway-leases.md). The initial plan measured 2 ms for the fourth commit, so we expected acceptances to get that much faster. **That guess was wrong.**

All runs are `cerise bench shifts` for 20 s at 25,000 requests a second, on a new store and a 32-core virtual machine, alternating with release 0.4.0.
The second series had five runs each, with a p99 of 74.4, 67.0, 62.8, 63.7 and 64.9 ms for 0.4.0, against 67.1, 66.6, 69.0, 67.9 and 65.2. Its medians:

| | 0.4.0 | 4b16133 |
| --- | --- | --- |
| Acceptance p50; p99, ms | 52.0; 64.9 | 53.6; 67.1 |
| Server cores | 11.2 | 12.0 |

The first series, whose output kept only the p99 outside the seconds of a snapshot:

| Commit | That p99, ms | Server cores | Steal, cores | Late; `timeout` |
| --- | --- | --- | --- | --- |
| 0.4.0 | 74.4, 60.7, 59.9 | 11.2, 10.7, 10.4 | 0.15, 0.01, 0.01 | None |
| 85df3d8 | 75.6, 66.2, 73.3 | 11.9, 12.0, 12.1 | 1.2 (disturbed), 0.04, 0.02 | None in two runs; **1,384 and 2,041** in the third |

That burst was not traced: the output with its stages was not kept, and five further runs did not repeat it. Release 0.4.0 has had such bursts during stalls of the disk, but none
in these eight runs, so a new cause is not excluded.

No change was timed by itself, and nothing was profiled. The likely cause of the extra 0.8 cores is read from the code: a quarter of the requests are cancellations, so
nearly every entry has withheld responses to split and to search again in Python, and a peer's receipt can cause an entry of its own. A leader that has little idle time turns
that work into latency.

Three runs of 40 s with `--fault destroy-region` at the same rate, on 85df3d8, had no violation.

For comparison, an earlier series had a p99 of 57.7 (disturbed), 52.2 and 51.5 ms for release 0.3.0, which answered before the commit, and 58.2, 59.5 and 57.1 ms for 8392934, which had
three commits of two writes each.
