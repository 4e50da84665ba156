# Figures of earlier releases

The manual of 0.5.0 has only figures of that release. These were in it before, and were measured again on another machine or not at all.
Unless a section says otherwise, they are of 0.3.0 or earlier. [The measurements of 0.3.0](measurements-0.3.0.md) has those of load shifts.

The new runs had one core of a busy Intel Xeon machine, and take about twice as long as these. Release 0.4.0 ran there too, to tell the machine from the code:

| On that core | 0.4.0 | f1ffda01 |
| --- | --- | --- |
| Import of the wide CSV file | 27.4 s | 26.1, 25.8, 24.8 s |
| Plan of a battery; of 200 vehicles | 127; 686 ms | 135; 726 ms and 131; 698 ms |
| An operator's private update | 377 ms | 970 to 1,080 ms, since it is [padded](sample-independent-training.md) |

Scoring one seed of the policy took an hour, so only seed 0 was repeated. `benchmarks/second_restart.py` saturated that core with its 30 servers: a replica took 46 to 51 s to start,
and the region accepted a shift 6 to 12 s later, in four trials. That says nothing about a machine with enough cores.

## Cryptography

One round of 14 operators on one core of an AMD EPYC machine, with the `secure` parameters, Python
3.11, NumPy 2.4 and Numba 0.68. The benchmark checks that the opened sum is exact. The figures predate 0.3.0.

```sh
taskset -c 2 python benchmarks/aggregation.py --layout hybrid --parameter-count 3000000
```

*Compute* is one quantization and encryption, the addition of 14 contributions, one partial
decryption and the opening with all its checks. It includes serialization, and excludes the network
and key generation. *Proofs* is one proof and the verification of 14 contributions.

### Against other systems

3 million parameters, three runs on a quiet 32-core machine. In each run the two other systems
followed Cerise Grid, at the same time as each other on separate cores.

| System | Compute, each run (s) | Median | Upload per operator |
| --- | --- | --- | --- |
| Cerise Grid, hybrid | 0.132, 0.128, 0.123 | 0.128 s | 12.9 MB |
| Flower 1.42 SecAgg+, tuned quantization | 1.35, 1.23, 1.21 | 1.23 s | 24.0 MB |
| OpenFHE 1.6.1 threshold CKKS, tuned for addition | 4.50, 4.34, 4.37 | 4.37 s | 48.3 MB |

Flower's figure is one client's time in all four stages plus the server's; it masks updates instead
of encrypting them under a shared key. OpenFHE's covers the same four steps as ours, and needs all
14 holders. Neither figure includes a proof. The drivers for these two are not in this repository.

| Measure | Target | Measured |
| --- | --- | --- |
| Compute against OpenFHE | A tenth | 1/34 |
| Compute against Flower | Half | 1/9.6 |
| Upload | 13.5 MB | 12.9 MB: 12.0 body, 0.25 key ciphertext, 0.66 proof |
| Proofs | 0.3 s | 0.108, 0.108, 0.104 s |

Compute is about 2.5 times an estimated hardware limit of 0.05 s. The largest part is encryption, where
the sampler compares each of 3 million noise values with all 59 thresholds to run in constant time.

### By stage and layout

The first column is the median of the runs above. The others are single runs on a busy machine.

| Stage | Hybrid, 3M | Hybrid, 30M | Direct, 3M |
| --- | --- | --- | --- |
| Quantize | 0.002 s | 0.033 s | 0.003 s |
| Encrypt | 0.056 s | 0.43 s | 0.48 s |
| Add 14 | 0.014 s | 0.17 s | 0.52 s |
| Partial decryption | 0.020 s | 0.016 s | 16.0 s |
| Open | 0.033 s | 0.22 s | 0.53 s |
| Compute | see above | 0.88 s | 17.6 s |
| Prove one | 0.009 s | 0.016 s | 1.1 s |
| Verify 14 | 0.098 s | 0.12 s | 3.7 s |
| Upload | see above | 121 MB | 174 MB |
| Size of a partial decryption | 49 KB | 49 KB | 72 MB |

The direct layout's partial decryption expands 715 seeds to 20 bytes of flooding noise per
coefficient, 43 GB of AES output in all.

## Rounds

### Seal to publication

```sh
cerise bench round --rounds 3 --round-trip-ms 30
```

| Measure, 3 million parameters | One run of three rounds |
| --- | --- |
| Seal to publication (target: 2 s) | 1.14 s |
| Slowest round | 1.23 s |
| Cryptography on one core, without proofs | 0.15 s |
| Peak memory of an aggregator | 292 MiB |
| Peak memory of an operator | 503 MiB |

### Disk writes

With release 0.2.0, a round with 14 operators of 643 sites writes 167 MB in all 19 processes, of which 153 MB are the three
copies of the model. That is `write_bytes` less `cancelled_write_bytes` in `/proc/PID/io`, over four
rounds. Each operator also sends its encrypted ledger, 164 kB, beside its upload.

### The direct layout

This and the following sections were measured with release 0.1.0.

`cerise bench round --layout direct` took 97 s from seal to publication at 3 million parameters, with
aggregators at 684 MiB. That is one round, on 6 cores of a busy machine. Every holder downloads and
verifies all 14 contributions, so raise `completion_timeout_seconds` with this layout.

### Separate machines and slow links

Each of the 19 nodes on its own 4-core virtual machine, 30 ms between regions, 3 million parameters
and 14 contributors. Times are from `cerise round list`. The models were certified, not recomputed.

| Link of each machine | Opening to seal (s) | Seal to publication (s) |
| --- | --- | --- |
| Not limited | 1.80, 1.23, 1.33, 1.78, 1.69, 1.42 | 1.58, 1.50, 1.39, 1.48, 1.24, 1.35 |
| 100 Mbit/s each way | 9.1, 10.9, 12.8 | 11.1, 9.9, 8.0 |

At 100 Mbit/s the aggregators' links put the 2 s target out of reach. These are the lower bounds:

| Transfer | Bytes on the busiest link | Seconds |
| --- | --- | --- |
| Before the seal: 14 uploads in two copies, into 5 aggregators | 72 MB | 5.8 |
| After the seal: the sum to 14 holders, out of 5 aggregators | 34 MB | 2.7 |
| After the seal: three copies of the model, into 5 aggregators | 31 MB | 2.5 |

### 1,000 consecutive rounds

```sh
python -m benchmarks.round_campaign --rounds 1000
```

The same processes with the `secure` parameters and a model of 3,776 parameters, on a busy machine.

| Measure | Result |
| --- | --- |
| Rounds that published exactly the recomputed bytes | 1,000 of 1,000 |
| Median precision margin in each hundred rounds | 2.39 to 2.43 bits, with no trend. The lowest round had 1.87 |
| Mean error of the regression | From 0.128 to 0.003 |
| Memory of the largest aggregator, first and last sample | 245 and 259 MiB |
| Memory of the largest operator | 162 and 156 MiB |
| Disk use of all 19 nodes at the end | 212 MiB |

Between rounds, the five aggregators together use 0.16 cores and the 14 operators 0.12.

## Model distribution

The target is that 99% of 9,000 sites hold a new model within 60 s of its publication.

```
cerise bench models --processes 4 --models 3 --period-seconds 30
```

The benchmark starts 5 aggregators and 14 operators, which run real encrypted rounds of 3.0 million parameters. Each site has its own token and TLS connection. It checks the announcement and 10 signatures, downloads its own copy of the 3.03 MB inference file, and verifies the digest. The sites of one process share the decoded weights, and do not write the file to disk.

Measured before 0.3.0 on a 32-core AMD EPYC machine with Python 3.11, over loopback, shared with other work (load average 40 to 70). Four processes hosted the 9,000 sites.

| Time from | p50 | p99 | All 9,000 |
| --- | --- | --- | --- |
| Publication, first model | 10.6 s | 20.4 s | 20.7 s |
| Publication, second model | 10.2 s | 19.9 s | 20.3 s |
| Publication, third model | 11.0 s | 20.3 s | 20.7 s |
| Start of all sites, with handshakes | 15.4 s | 25.5 s | 26.0 s |

The four site processes are the limit. They spent 7.0 ms of CPU per copy, so one process carries about 140 copies a second, and `cerise site simulate` needs rounds long enough for that. The whole benchmark peaks at 17 GiB: 6.4 for the sites, 9.3 for the operators and 1.4 for the aggregators.

Real links are not simulated. By calculation, an operator with 643 sites sends 1.95 GB per model, which takes an uplink of 260 Mbit/s to finish in 60 s.

JSON output has `cold_start` and `models` (each with `version`, `holding_count`, `p50_seconds`, `p99_seconds` and `max_seconds`), the worst `p99_seconds`, `is_target_met`, `verified_count`, `downloaded_bytes`, and CPU and memory by role in `resources`.

## Policy

### Scores

Percent of the perfect-foresight saving at 205 real meters that no model trained on, on 90 later
days. policy.md defines the task. The figures are means of three seeds,
with 3 million parameters, 288 rounds and the noise of 9,002 sites that spend epsilon 3 together.

```sh
cerise policy evaluate --prices prices_europe_hourly.csv.gz --loads loads_buildings_hourly.csv.gz \
    --loads loads_portugal_hourly.csv.gz --seed 0 --seed 1 --seed 2    # And with --demand-price 10
```

They come from `benchmarks/policy_scores.py`, which runs the same code for several tariffs at once.

| Load forecast | Key | Overrun price | The same, prices hidden | Demand charge | The same, prices hidden |
| --- | --- | --- | --- | --- | --- |
| The rule | `rule` | 83.6 | 77.3 | 55.0 | 50.9 |
| A site alone | `site_local` | 88.5 | 83.0 | 61.6 | 58.3 |
| The alliance's model | `private` | 88.7 | 83.3 | 61.7 | 58.6 |
| **The same, blended: what sites run** | `private_tuned` | 88.9 | 83.5 | 63.2 | 60.0 |
| One operator with 30 meters, no noise | `local` | 89.1 | 83.8 | 63.2 | 60.5 |
| The same, blended | `local_tuned` | 89.2 | 83.9 | 64.0 | 61.2 |
| All operators, no noise | `federated` | 89.4 | 84.1 | 64.4 | 61.8 |
| The same, blended | `federated_tuned` | 89.5 | 84.2 | 64.9 | 62.2 |
| 14-day-old site: the rule | `newcomer_rule` | 83.7 | 77.3 | 53.0 | 49.0 |
| 14-day-old site: alone | `newcomer_local` | 84.9 | 79.0 | 52.6 | 48.8 |
| **14-day-old site: with the alliance's model** | `newcomer_private` | 88.1 | 82.7 | 60.3 | 56.7 |
| 14-day-old site: the same without noise | `newcomer_federated` | 88.9 | 83.6 | 62.7 | 59.7 |

The gain of what sites run, in points, with prices known and the range over the seeds:

| Gain | Goal | Overrun price | Demand charge |
| --- | --- | --- | --- |
| Over the rule | 3; 6 | 5.3 (5.2 to 5.4) | 8.1 (7.8 to 8.3) |
| Over a site alone | 0; 0 | 0.4 (0.4 to 0.4) | 1.6 (0.5 to 2.2) |
| Over a site alone, at 14 days | 0.7; 3 | 3.2 (3.1 to 3.4) | 7.7 (6.8 to 8.1) |

### Variants

Seed 0 with `--hidden-width 64`, an overrun price and known prices, unless stated. The narrow model
scores the same as the full one.

| Variant | `rule` | `site_local` | `private_tuned` | `newcomer_local` | `newcomer_private` |
| --- | --- | --- | --- | --- | --- |
| Data center | 84.1 | 89.1 | 89.4 | 85.6 | 88.7 |
| `--site-kind battery` | 91.7 | 94.0 | 94.2 | 92.1 | 93.6 |
| `--real-time`, prices hidden | 80.9 | 85.6 | 86.0 | 82.9 | 85.1 |
| `--overrun-ratio 0`, prices hidden | 97.0 | 97.0 | 97.0 | 97.0 | 97.0 |

### However sites join

The model's pinball loss over the rule's on unseen meters, for seeds 0, 1 and 2. Untrained, it is 1.12.
`benchmarks/policy_schedule.py` runs the product's schedule, noise and step for 9,002 sites, with default
settings and width 64. It leaves out rounds with under 380 eligible sites, half of what a step needs.

| `--rollout` | Last site ready | Two months later (goal: 0.71) |
| --- | --- | --- |
| `at-once` | Day 0 | 0.687, 0.665, 0.695. After one day: 0.707, 0.689, 0.713 |
| `operator-a-day` | Day 13 | 0.692, 0.679, 0.699 |
| `30-days` | Day 29 | 0.688, 0.677, 0.702 |
| `90-days` | Day 89 | 0.691, 0.678, 0.701 |
| `forwarded`: no history before a site joins | Day 30 | 0.696, 0.672, 0.703 |
| `forwarded-90-days` | Day 119 | 0.696, 0.681, 0.706 |

With `--score`, the slowest rollout, `forwarded-90-days`, gains 5.0 to 5.2 points over the rule with an overrun
price, and 8.1 to 8.2 with a demand charge. A 14-day-old site gains 2.9 to 3.0 and 7.4 to 8.0 over its own
regression. `90-days` gains as much with seed 0. The other rollouts have not been scored.

With `--days 570 --added-loads`, every site gains a real household's load on day 395. On such meters the
model of day 570 has 0.833, 0.818 and 0.839, and the one frozen on day 365 has 0.840, 0.820 and 0.841.

### An operator that trains alone

The gradient quorum keeps its gradient out of the sums. Their mean has a cosine of -0.02 with the
operator's mean output-layer gradient after one day, and -0.04 after 91 (`benchmarks/policy_alone.py`, 643 sites, one run). Without the
quorum it has 0.57 and 0.80.

The other figures on this page were measured without the quorum. It changes the loss of seed 0 as follows:

| `--rollout` | Day | Without | With |
| --- | --- | --- | --- |
| `at-once` | 1; 60 | 0.707; 0.689 | 0.707; 0.689 |
| `operator-a-day` | 13; 73 | 0.832; 0.692 | 0.857; 0.691 |
| `90-days` | 29; 149 | 0.936; 0.691 | 0.971; 0.691 |

### Cost

Processor time on one core of a busy AMD EPYC machine, at 3 million parameters; median of five
calls, from `benchmarks/policy_cost.py`. Plans have 5-minute intervals.

| Operation | Time |
| --- | --- |
| An operator's private update, with 0 to 86 sites in 86 slots | 810 ms |
| The same while it withholds its gradient | 60 ms |
| A site's fit on a year of readings | 86 ms |
| Outlook | 3 ms |
| Plan of one job; with a demand charge | 0.4 ms; 14 ms |
| Plan of a battery | 17 ms |
| Plan of 20 vehicles; of 200 | 49 ms; 560 ms |

## Import

One year of 15-minute readings, 35,040 per site, imported into an empty store. The time includes start-up and the durable commit, and every site's sum is checked afterwards.

```
python benchmarks/history_import.py
python benchmarks/history_import.py --sites 10000 --layout wide.csv long.parquet
```

Measured once each before 0.3.0, on a 32-core AMD EPYC machine with Python 3.11, shared with other work (load average 50 to 85), with the import limited to one core.

| Layout | Sites | File | Time | Peak memory |
| --- | --- | --- | --- | --- |
| CSV, a column per site | 1,000 | 240 MB | 14.9 s | 334 MiB |
| The same in gzip | 1,000 | 100 MB | 13.2 s | 343 MiB |
| CSV, a row per reading | 1,000 | 1,396 MB | 19.3 s | 476 MiB |
| Parquet, a row per reading | 1,000 | 184 MB | 12.8 s | 304 MiB |
| NEM12, a header record per day | 1,000 | 265 MB | 26.1 s | 152 MiB |
| CSV, a column per site | 10,000 | 2,397 MB | 150 s | 775 MiB |
| Parquet, a row per reading | 10,000 | 1,575 MB | 188 s | 443 MiB |

Ten times the sites take 10 to 15 times as long. Memory is bounded by converting 3 million cells at a time, so with more sites each batch holds fewer readings per site and the fixed cost per site and batch weighs more.

`cerise data inspect` takes 0.5 s for one day of ENTSO-E prices, and about 1.1 s for a month of AEMO prices or a year of SMARD prices.

### Readings from sites

`python -m benchmarks.site_readings`, with the operator's process on one core of a shared 32-core machine, over
TLS, and every stored series compared. One run, without rounds.

| 6,500 sites, 5-minute readings | Time | Operator's CPU |
| --- | --- | --- |
| First upload of 56 days each | 76 s | 0.76 cores |
| An upload from each every 15 minutes, measured for one minute | | 0.42 cores |

## Replication

Hardware: a dedicated 32-core AMD EPYC virtual machine with ext4 and Python 3.11. No server is pinned.
The figures predate 0.3.0.

### Inside a loaded alliance
Three runs of `python experiments/replica_loop/run.py shipped accepted -- --duration 6`: six regions on
one disk, at 25,000 requests a second. An acceptance waits three times for the next entry, which takes
up to 2 ms, and for its commit.

| Stage | p50, ms | p99, ms |
| --- | --- | --- |
| A synced log write, until the loop sees it | 0.8, 0.8, 0.7 | 2.9, 3.3, 3.0 |
| An entry, from its proposal until the leader has applied it | 1.5, 1.5, 1.3 | 4.5, 4.9, 4.1 |

### Raft alone
Three processes with TLS and synced writes, and an open-loop load inside the leader. Latency runs from a
request's arrival until the leader applies its entry. The benchmark checks that all members applied the
same entries. Two runs of 2 s each:

| Load | Options of `python -m benchmarks.raft_commit --duration 2` | p50, ms | p99, ms | Leader's cores |
| --- | --- | --- | --- | --- |
| 25,000 requests of 64 bytes a second, in 490 entries | none | 2.1, 1.6 | 3.2, 3.1 | 0.28, 0.26 |
| 96 MB/s | `--rate 3000 --request-bytes 32000` | 2.9, 2.8 | 19, 38 | 0.52, 0.47 |

`--writer threads` measures the fallback for systems without io_uring.

## Stored shifts and operations

### 200 million shifts

```text
python -m benchmarks.stored_shifts --shifts 200000000 --days 2 summary at wipe
```

This books shifts of 7,602 sites in simulated time, of which 70% start within 90 minutes and 2% are cancelled. It then starts three regions,
30 ms apart. Each phase begins with a cold page cache. Meanwhile another operator books 2,000 shifts a second with `AsyncClient`.

A replica's files take 5.0 GB. These runs of 0.3.0 had four busy cores, and the other operator booked only 20 shifts a second.

| Phase | Measured, with the command's start | Nine days at 15,000/s, extrapolated |
| --- | --- | --- |
| `--summary` for 14 operators | 1.2 s | |
| `--at` for 14 operators, 2.2 million rows | 5.4, 5.9 and 6.7 s | 57 to 75 s for 29 million rows |
| `--at --line` | 6.6, 7.4 and 8.0 s | 74 to 91 s |
| Writing that Parquet file alone | 0.6 to 1.1 s | 8 to 14 s |
| A wiped replica's download, in a lone region | 17, 18 and 33 s | 16 to 32 minutes for 290 GB |
| Until it counts, with 13 servers on two cores | 75 s | 71 minutes |

`--at` reads the preceding 48 hours, so it is scaled by 13, and a download by 58. The disk alone would take 11 to 13 minutes for that download.

### A second restart

With one of three replicas dead for a minute, a second is killed and started again. In ten trials on an
8-core machine, the region accepted a shift 0.05 to 0.14 s after that replica was up. Starting it took 1.3 to 2.2 s.

```text
python benchmarks/second_restart.py
```

### Local commands

The default topology of 49 nodes, before 0.3.0, on a shared 32-core machine, one run each.

| Command | Time |
| --- | --- |
| `cerise init` | 0.8 s |
| `cerise cluster start` | 6.3 s |
| The first start after an installation, replicas and gateways only | 28 s |
| `cerise cluster status` | 0.4 s |

### Beside the store

One run each on a 32-core machine. Those marked * were disturbed. The other operator had no late decision.

| Options | Phase | Other operator's acceptance p99, ms |
| --- | --- | --- |
| `--seconds 10 idle revocations` | Idle | 43 |
| | Three million shifts are curtailed in 77 s | 99* |
| | Then the leader is killed | 106* |
| | Then 50,000 are acknowledged | 55 |
| `--shifts 200000000 --days 2 --seconds 10 idle` | Idle | 55* |
| `--shifts 20000000 --days 30 summary` | A month's settlement, in 0.73 s | 68 |
