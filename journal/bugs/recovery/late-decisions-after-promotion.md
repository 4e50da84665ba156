# Late decisions after a promotion with 200 million shifts

Found by a developer (a model) with `standby-add standby-promote` of `benchmarks.stored_shifts`: 674,000 late decisions in 70 s at the rated load. **Partly open.**

**The wrong guess** was that the three downloads of the empty replicas occupy the standby. They do take about 40% of its event loop, but make no decision late.
Three runs on a quiet 32-core machine sampled the loops and the commit time every 1.8 s, for 32 s after the command. All had [the fix of the listings](../sites/listing-flood-has-no-goodput.md).

| Run | Late | The last late decision, s after the loss | The standby's commit time from 13 s on, ms |
| --- | --- | --- | --- |
| As it is | 266,202 | 18 | 2 to 8 |
| With 8 ms of sleep before each chunk | 407,585 | 27 | 22 to 33 until 24 s, and then 1 to 7 |
| With 15 daemons instead of 1,500 | 283,165 | 17 | 1 to 4 |

The downloads continued to the end of each run. The late decisions had three causes:

- **The benchmark.** Its sites read the manifest once, before the standby was added. The standby led after 4 s, but its gateway stayed idle. So the outage lasted until the lost gateways returned, after 11 to 13 s.
  With `--standby`, the cluster now has its standby from the start. [The manual](../../../docs/performance/operations.md#stored-shifts) has those figures.
- **The sites' return** then saturated both gateways for 2 to 7 s.
- **A standby without indexes.** It was promoted a second after its own download, which leaves no site indexes and no cached pages. Each daemon's listing then searches every file.
  That this saturated the one shared disk in the second run is an inference: the standby's loop was only 30% busy, and without the daemons its commits were fast.

The 674,000 were not reproduced, so it is not known how many of them the failing listings caused.

**Open.** A replica indexes 17 million rows after each snapshot, so 200 million take it a minute or more. Sending the indexes with a snapshot would change its format, and was only considered.
`test_replica_that_has_downloaded_its_store_searches_only_the_files_of_the_site` is an expected failure.
