# The targets at the end of the speed work

Each target has its latest figure and the commit that was measured. Most figures are older than the last fixes, and were not repeated. Runs marked * were disturbed.
A bottleneck is **measured** if a profile or an experiment shows it, and otherwise **not measured**. [The manual](../docs/performance/README.md) has the commands, and the targets of earlier releases.

| Target | Latest figure | Commit | Met | Bottleneck |
| --- | --- | --- | --- | --- |
| Acceptance p99 on an aged store while a machine goes silent: the floor's, and none late | 102.6, 46.6 and 51.9 ms, against 44.0, 41.2 and 44.6 without a fault. 2,131, 0 and 0 late | e02b2b91 | No | **Not measured.** See [the runs](#release-060-against-050) |
| Routine operations on 200 million shifts: each answers, with no election or late decision, under 4 GB, in 1.5 times its time with 20 million | Each finished one answers, under 1.7 GB. One run of a backup and its restore had 5 elections. [Several make decisions late, or take 2 to 9 times as long](../docs/performance/operations.md#stored-shifts). | 38455af0 and later | Partly | **Measured:** counts and exports read every shift, at 0.4 µs. [The others](routine-operations.md) are traced only in part |
| Twice the saturation rate for two minutes: 90% of the peak in time, and the rest rejected in time | 20,000 to 85,000 a second in time, of a peak of 85,000, and 2 to 22% late. A cancellation took up to 13 s | 33c14791 | No | **Measured:** [merges take 0.6 to 1.2 of 8 saturated cores](sustained-overload.md#merges-and-cancellations), and decisions then take close to 200 ms. Cancellations widen the variation. **Not measured:** which rule of admission loses the rest |
| Then no election, and normal after 2 s | No election; none late | 33c14791 | Yes | |
| 250,000 single requests a second when aged, under 0.1% late | 1.2%* and 5.5%* late on 43 servers. One machine was not run again after 45 and 71% | a450258c, 20c9205d; e6d53492 | No | **Measured:** [the leader's one search thread](search-lookahead.md#what-stands-in-the-way) needs 0.6 to 0.8 cores, and a change of leader makes 33,000 or more late. On one machine, the generators use 0.95 to 0.98 of their time. **Not measured:** why a successor needs seconds |
| A handover on 18 machines makes fewer late than a failover | 554*, 0*, 5,066* and 258*, against 1,189*, 418*, 16,748* and 591* | The Raft rules of 953f7997 | Not confirmed | **Measured:** [with one member down](handover-cost.md#what-stands-in-the-way), a commit takes 36 to 46 ms if another's host withholds 2 cores |
| A busy leader's machine goes silent there: at most 25 more late | 544*, 98*, 48* and 230* | 6f8d512d | No | **Measured:** the election ends within 50 ms. **Not measured:** how the rest divides between the hosts and a cut that took up to 0.2 s |
| None late in a move or a growth | None in three runs each of `benchmarks.handover`. Earlier, up to 1 and 31 with `bench faults` | Shortly before ea3e5ede; c8f04f85 | In the latest runs | The slot is still silent for 0.2 s. **Not measured:** the cause of the 31 |
| None late or wrongly refused with flushes 15 ms slower | None with slow flushes from the start. With a sudden slowdown, 119, 0 and 0 late, and 100, 0 and 0 refused | b6f3a63f; shortly before ea3e5ede | Not in every run | **Not measured.** All came in the slowdown's first 5 s |
| Acceptance p99 with a round every 5 s: 1.1 times the floor | 61.9*, 46.9 and 52.2 ms, against 41.5, 41.3 and 41.4 | fac032c8 | No: 1.14 and 1.26 | **Measured,** in one pair: [the logs' synced writes](round-interference.md#what-the-slow-requests-wait-for) explain 3 of the 4 ms that rounds add. Separate cores gain nothing. **Not measured:** why those writes are slower beside training |
| Acceptance p99: the floor's | 47.8, 42.7 and 46.2 ms against those floors, with probes running, and 0.30, 0.02 and 0.27 cores of steal time | fac032c8 | Nearly, on a quiet host | **Measured:** one pair had 38.6 ms with the logs on a tmpfs, and 42.0 on the disk |
| The same on 18 machines | 101* ms against 82*, and 0.017% late against none | 6f8d512d | Not confirmed | **Measured:** 99% of the late requests were sent while a load machine had lost over a core |
| Server cores: 0.5.0's 6.1 to 6.8 | 6.5 to 6.7, against the floor's 5.6 to 5.8 | 7ab33811 | Kept | **Measured:** [entries 1 ms apart](acceptance-tail.md) instead of the floor's 2 cost one core |
| Single requests for 10 s: 279,000 a second | 294,000, 237,000* and 295,000 | 5525e3d9 | Kept | **Measured:** the generators use 0.88 to 0.97 of their time |
| Batches: 850,000 a second | 725,000 to 750,000, against 657,000 to 797,000 for fe276f2b on that machine | 7ab33811 | No | **Measured:** [the busiest leader's loop](batch-roofline.md#what-stands-in-the-way) runs 0.85 of the time. **Not measured:** what lost about 7% |
| Serving from a standby: 3.1 s with 34 million shifts | 3.0 to 3.1 s. Cluster version 7 has since added a wait of 1 s, and that size was not run again | c8f04f85 | No, by calculation | That wait |
| Upload; round compute; seal to publication: 12.9 MB; 0.15 s; 1.2 s | 12.9 MB; 0.15 s; 1.1 to 1.2 s | f1ffda01, b6f3a63f | Kept | **Measured:** half of the compute is encryption |

## Release 0.6.0 against 0.5.0

These are all six runs, in order, on an otherwise idle virtual machine with 32 AMD EPYC cores. 0.5.0 is 4b4f1c0f, and 0.6.0 is e02b2b91, which precedes the release's last fixes to the client and to snapshots.
Each checkout had compiled its kernels and run a load of 2 s. None had a violation.

```sh
cerise bench shifts --stored 10000000 --duration 60 --fault pause-machine --format json
python benchmarks/floor.py --spacing-ms 2 --duration 10
```

| Release | Acceptance p50, p99, p99.9, ms | The floor's p99, ms | Late; `timeout` | Server cores | Steal time, cores | The host's count of waits for a core, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0* | 36.7, 59.8, 96.7 | 41.7 | 0; 0 | 7.35 | 0.81 | 81.7 |
| 0.6.0 | 37.2, 102.6, 171.8 | 44.0 | 2,131; 1 | 7.91 | 0.12 | 64.2 |
| 0.5.0 | 36.5, 46.8, 92.8 | 42.2 | 0; 0 | 7.24 | 0.02 | 3.4 |
| 0.6.0 | 36.6, 46.6, 83.3 | 41.2 | 0; 0 | 7.38 | 0.01 | 7.0 |
| 0.5.0 | 36.5, 45.7, 83.1 | 41.4 | 0; 0 | 7.30 | 0.02 | 3.3 |
| 0.6.0 | 37.5, 51.9, 107.1 | 44.6 | 0; 0 | 8.00 | 0.27 | 21.8 |

The last column covers both commands, about 233 s with the filling of the store. The median p99 is 51.9 ms against 46.8, which is inside 0.5.0's range. Every run of 0.6.0 used more cores than any of 0.5.0: 2% more in the quiet pair, and 8 and 10% in the others.

All 2,131 late requests fell between seconds 40.0 and 41.0. Of them, 2,060 were rejected, and 2,123 came from `south` and `coast`. **The run does not count as disturbed, and its cause was not traced.**
The host is a suspect, because of its 64 s of waits and the slower floor, but the timed minute had little steal time. Three runs neither show nor exclude a regression.
