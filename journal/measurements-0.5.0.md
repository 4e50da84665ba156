# The runs behind the figures of 0.5.0

Every run of the last series, each on an otherwise idle virtual machine with 32 AMD EPYC cores. Unless stated, a run is `cerise bench shifts` for 20 s at 25,000 requests a second. Only [one run](#single-requests) had violations.
A run is disturbed (*) if the host withheld over 0.5 cores, and nothing else decides that. Each machine's memory was written once and its disk synced first.
After the first series, each run also waited up to 30 s for a second of busy loops without steal time. [The manual](../docs/performance/shifts.md) has the alternating runs at the rated load.

## Ten minutes
`--duration 605 --fault pause-machine`, with the fault in minute 6. Steal time and the busiest replica's main thread were sampled from `/proc` every second.

| Commit | Late; `timeout` | Measure | Minutes 1 to 10 |
| --- | --- | --- | --- |
| f1ffda01* (3.1 cores) | 122,033, all in minutes 1 to 3; 24,793 | p99, ms | 276, 406, 132, 41.1, 41.9, 44.1, 42.5, 41.9, 42.2, 42.8 |
| f1ffda01 | 0; 0. The slowest took 153 ms | p99, ms | 40.9, 42.2, 40.8, 43.1, 41.8, 43.5, 43.3, 63.2, 46.8, 42.3 |
| | | Loop, cores | 0.45, 0.46, 0.47, 0.48, 0.47, 0.45, 0.47, 0.53, 0.46, 0.47 |
| | | Steal, cores | 0.02, 0.02, 0.02, 0.01, 0.01, 0.01, 0.01, 0.06, 0.01, 0.01 |
| f82b1db4 | 0; 0. The slowest took 150 ms | p99, ms | 43.0, 41.2, 43.5, 41.2, 40.7, 44.5, 42.0, 41.8, 43.4, 41.1 |
| | | Loop, cores | 0.47, 0.49, 0.49, 0.47, 0.47, 0.48, 0.49, 0.49, 0.49, 0.48 |
| | | Steal, cores | 0.09, 0.10, 0.13, 0.01, 0.01, 0.01, 0.02, 0.01, 0.01, 0.01 |

The first run has no steal time by minute, so the host is only the suspected cause of its late decisions. They did not recur without steal time.
The second run's minute 8 is unexplained, and the other two have nothing like it. In the third, the largest replica grew from 650 to 806 MiB, and not after minute 7.

## The rated load
One further pair of f1ffda01 had a p99 of 41.9 ms on 6.44 cores, against the floor's 42.0 on 5.87. In the alternating runs of f82b1db4, the median p99 is 1.01 times the floor's, the cores 1.19 times, and the p99 with rounds 1.34 times.
Steal time was at most 0.04 cores, except in the last two runs: 0.39 with sinks, and 1.56 with standbys, which were those of `central` and `south`. **So 0.39 cores may already add 12 ms to the p99,** although that run counts as undisturbed.

On e6d53492, a further run with standbys had 42.2 ms, and 10 s of `--mix refused` 40.7, with 5.1 for refusals at the source. A run of 75 s had 42.5. In its last 30 to 60 s,
`cerise_loop_longest_iteration_seconds` was at most 10.3 ms on a replica, about 6 on the median one, and 9.4 on a gateway. None of the three had a late decision.

| 10 s of b6f3a63f, none late | Default | `--cold-cache` | `--flood unfit` | `plain` | `lookups` | `cancellations` |
| --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 41.7 | 43.1 | 43.7 | 41.3 | 40.9 | 41.0 |

A cold cache in 20 s of f1ffda01* (0.88 cores) had 50.6 ms. These stores are small: [an aged one](aged-store.md#beyond-the-page-cache) had 1.30 times the p99, before its last fix.

## Faults
Each cell has late; `timeout`; the slowest in ms. The parentheses have the steal time in cores, which was at most 0.05 for b6f3a63f.

| Options | f1ffda01, all disturbed | b6f3a63f |
| --- | --- | --- |
| `pause-machine`, 10 s | | 0; 0; 155 |
| `pause-machine`, 80 ms | 1; 0; 204 (3.4) | 3; 0; 204 and 0; 0; 197 |
| `slow-machine` | 490,950; 66,694; 19,644 (17.1) | 0; 0; 120 |
| `throttled-machine` | 0; 0; 123 (3.4) | 0; 0; 91 |
| `repeated-stalls` | 453,263; 42,224; 9,197 (16.7) | 0; 0; 159 and 0; 0; 154 |
| `--flush-delay-ms 15` | 11,719; 822; 1,433 (6.0) | 0; 0; 128 |
| `--flush-delay-ms 30` | 4,586; 0; 720 (1.1) | 1,220; 0; 733 |
| `rolling-restart`, 90 s | | 0; 0; 90 |
| `rolling-upgrade` from 0.4.0, 150 s | | 0; 0; 131 |

With 17 cores withheld, 90% and 68% of the late requests had left their generator late. With flushes of 30 ms, 1,163 of the 1,220 were sent in the run's first half second.
The upgrade was activated after 143 s, so only 7 s of its load ran on version 6.

### Moves and growths
One undisturbed run each of c8f04f85, in which all traffic passes through proxies:

```text
cerise bench faults --topology src/cerise/config/default_topology.toml --no-models \
    --rate 25000 --sites 9000 --limit-gap 1000 --gap 6 --faults 3 --kind KIND
```

| Kind | Regions | Without a decision in 200 ms | Slowest decision, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `move-replica` | central, north, east | 0, 0, 1 | 122, 121, 131 | 54, 54, 61 |
| `grow-region` | north, central, south | 0, 0, 31 | 124, 127, 231 | 52, 54, 104 |

The move's one request was answered `unknown`. Thirty of the growth's 31 were cancellations that first got `cancelling`. South has the most requests, and came last, when the store was largest. Neither was traced.

## Throughput and overload
Alternating runs of 10 s, before and after [the fix of a saturated leader](sustained-saturation.md). None had an election.

| Options | Measure | 4500b02c | c8f04f85 |
| --- | --- | --- | --- |
| `--rate 1000000 --batch-size 500 --sites 1200` | Decided, 1,000/s | 789*, 792, 784 | 777*, 852, 847 |
| | Acceptance p99, ms | 209*, 353, 397 | 188*, 156, 149 |
| | Late or rejected, of 10 million | 2,021,578*, 1,712,264, 1,640,696 | 1,875,043*, 1,388,629, 1,376,491 |
| | `timeout` | 0*, 0, 0 | 0*, 251, 0 |
| | Steal, cores | 1.16, 0.03, 0.04 | 0.57, 0.18, 0.02 |
| `--rate 150000 --burst 4` | Timely during the burst, 1,000/s | 340*, 323*, 361 | 128*, 333, 345 |
| | No response in 200 ms, of 3.75 million | 333,172*, 393,411*, 372,926 | 1,870,590*, 360,704, 486,220 |
| | `timeout` | 8,986*, 377*, 164 | 8,294*, 3,680, 0 |
| | The generators' lag at p99, ms | 261*, 222*, 279 | 2,229*, 361, 438 |
| | Steal, cores | 0.71, 0.87, 0.02 | 0.65, 0.03, 0.06 |

The fix gains 8% in batches, and halves their p99. It shows no gain in the burst.

### Single requests
On e6d53492. PostgreSQL 18.6 ran afterwards on that machine: 20,506 a second singly (p99 11 ms), and 362,702 in batches (p99 40 ms).

| Options | Steal, cores | Decided, 1,000/s | Late; `timeout` | Busiest replica; gateway; generator, cores |
| --- | --- | --- | --- | --- |
| `--rate 300000 --duration 10` | 2.3* | 237 | 559,689; 1,273 | 0.75; 0.88; 0.95 |
| | 1.6* | 237 | 704,963; 1,510 | 0.75; 0.94; 0.97 |
| | 0.08 | 279 | 200,287, of which 187,237 rejected; 13 | 0.83; 1.03; 0.96 |
| `--rate 250000 --duration 340` | 0.20 | 116 | 56,461,910 of 79,925,854; 1,450,739 | 1.09; 0.64; 0.98 |
| | 0.06 | 145 | 38,026,275 of 84,628,653; 1,350,255 | 1.21; 0.76; 0.95 |

**The first long run collapsed.** Its first 34 s had no late decision and a p99 of 117 ms, the next 34 s had 2.3 million, and then nearly all were late. There were two elections, and iterations of up to 99 ms.
Of the late requests, 90% had left their generator late, whose lag was 136 s at p99. So the generators did not recover, and the run does not show whether the servers would have. What started it was not traced.

**It had 1,092 `answer_status` violations,** and no other check failed. Their statuses were not kept. The suspect is the workload: the slowest decisions came 379 s after their scheduled time,
when a shift's window can have passed, and the checker expects `invalid` only for a replacement. That is not confirmed.
One trial speaks against it: at 4,000 a second, a generator that was stopped for 400 s got 128 refusals with `expired`, and no violation. The generator that uses the Python client was not stopped.
The run's two elections are another suspect. [The first suspect was reproduced later](bugs/shifts/late-generator-past-window.md).

The second long run repeated the first with a checker that prints those statuses, and had none. Its slowest decision took 312 s. It had no election, no late decision until 65 s,
bursts of them until 122 s, and then a collapse. Both began near the store's first minute, so its age is a likelier cause than the host.
