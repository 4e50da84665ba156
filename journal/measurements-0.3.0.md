# The measurements of 0.3.0

The published figures described 0.2.0 on busy hosts. These are all the runs that replaced them;
[the performance pages](../docs/performance/README.md) have the commands. No run had a violation.

## One machine
Three fresh virtual machines of 32 cores that ran nothing else: A at 2cef9ef, B at 7c15346 and C at 0923a9a. Both
releases got the generator of 0.3.0. Runs that are compared alternated. Over 0.5 cores of steal, a run is disturbed.
Times are in ms, and each run took 20 s at 25,000 requests a second unless stated.

| Machine | Run | Acceptance p99 | Late; `timeout` | Server cores | Steal |
| --- | --- | --- | --- | --- | --- |
| A, A, A, B | Floor | 41.7, 41.6, 41.5, 41.4 | | 5.9, 5.9, 5.7, 5.7 | 0.01 at most |
| A | 0.3.0 | 55.8, 51.8, 51.9 | None | 10.8, 10.7, 10.1 | 0.03, 0.15, 0.02 |
| B | 0.3.0 | 51.4, 49.2, 50.7 | None | 10.5, 9.9, 9.9 | 0.02 at most |
| B | 0.2.0 | 131.4, 102.8, 94.9 | 421, 6, 0; 169, 0, 0 | 12.5, 11.4, 11.0 | 0.41, 0.01, 0.01 |
| C | `--traffic young` | 48.2 | None | 9.5 | 0 |
| A | `--rounds` | 190.6, 90.6, 84.2 | 4,958, 0, 0; 234, 0, 0 | 10.3, 10.8, 10.6 | 0.9, 0.06, 0.06 |
| A | The same with [`SCHED_IDLE`](round-interference.md) | 80.1, 64.0, 77.4 | None | 11.2, 11.5, 11.5 | 0.06 at most |
| A, C, C | `--mix refused` | 50.6, 50.1, 48.0 | None | 8.5, 9.6, 8.8 | 0.01, 0.12, 0.01 |
| B, C | `--flood plain` | 56.0, 56.1 | None | 10.3, 10.4 | 0.02, 0.01 |
| A, C | `--flood unfit` | 57.0, 59.9 | None | 10.5, 11.6 | 0.03, 0.3 |
| A, C, C | `--flood lookups` | 59.0, 69.0, 79.5 | 0, 0, 31; 0, 0, 549 | 10.7, 11.8, 10.8 | 0.03, 0.43, 0.02 |
| B, C, C | `--flood cancellations` | 65.5, 71.0, 71.9 | 9, 24, 58, all rejected; none | 9.9, 11.3, 10.2 | 0.02, 0.48, 0.01 |
| B | Rolling restart, 135 s | 57.4 | None | | 0.01 |
| B | Rolling upgrade, 135 s | 60.7 | 1,015; 1,755 | | 0.01 |

The first run on A had 3 elections without a fault, and the disturbed run with rounds had 5. On A, the second of a snapshot had
1.08, 0.97 and 0.99 times the p99 of the others. Floods were not alternated with a run without one, and C's host was busier.

Rates, for 10 s each, with batches of 500 from 1,200 sites:

| Machine | Servers | Offered a second | Decided a second | Acceptance p99 | Late; `timeout` | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| A | 0.3.0 | 100,000 single | All | 72.5 | None | 0.01 |
| A | 0.3.0, `--gateways 1` | 100,000 single | All | 76.3 | None | 0.09 |
| B | 0.2.0 | 100,000 single | 88,855 | 1,602 | 177,590; 0 | 0.04 |
| C, C | 0.3.0 | 125,000 single | 124,883, all | 342, 94 | 50,383, 0; 1,426, 0 | 1.39, 0.01 |
| A | 0.3.0 | 150,000 single | 149,954 | 139 | 2,253; 0 | 0.02 |
| C | 0.3.0 | 300,000 | 296,250 | 148 | 38,652; 0 | 0.02 |
| B | 0.3.0 | 400,000 | 380,196 | 176 | 212,993; 7,027 | 0.01 |
| B | 0.2.0 | 400,000 | 357,996 | 358 | 187,667; 3,966 | 0.02 |
| A | 0.3.0 | 600,000 | 491,427 | 222 | 931,901; 18,969 | 0.01 |
| B | 0.2.0 | 600,000 | 347,999 | 1,617 | 1,740,565; 151,332 | 0.02 |
| B | 0.3.0 | 700,000, young | 621,717 | 190 | 917,855; 23,471 | 0.02 |
| B | 0.2.0 | 700,000, young | 615,803 | 774 | 1,275,269; 80,004 | 0.07 |
| A | 0.3.0 | 1,000,000, young | 572,217 | 539 | 2,962,051; 32,105 | 0.01 |

Three runs with `--burst 4`, as thousands of timely decisions a second before, during and after it: batches at 250,000 on B had 252, 592 and 231;
single requests at 75,000 on B had 75, 11 and 6; and at 50,000 with one gateway on C, with 1.68 cores of steal, 50, 8 and 11.

## 18 machines
At 17251a5, three times in turn for 20 s, the acceptance p99 was 62, 63 and 59 ms for the floor; 131, 128 and 128 for 0.2.0; 93, 89 and 79
for 0.3.0; and 127, 115 and 137 with rounds. In 10 minutes, 8,814 of 15 million requests were late and 66 timed out. Steal was 0.97, 1.47 and 0.42 cores for 0.2.0, whose servers do not
report it; 1.26, 1.22 and 0.48 for 0.3.0; 1.24, 0.58 and 1.21 with rounds; and 0.58 in the run of 10 minutes. Its stalls
at 145, 147 and 388 s made 2,998, 1,267 and 3,812 requests late in every source region. Their cause was not traced.

## Wrong guesses and faults
- **Batches seemed slower than in 0.2.0**, whose recorded rate is 690,000 a second. On one machine under one generator the releases are level.
- **`--servers` could not start 0.2.0.** It ran this version's precompilation modules in that checkout, so A has no run of 0.2.0. Fixed in 7c15346.
- **The activation of an upgrade was suspected of late answers.** It had none. All were sent 54.7 to 55.5 s into the restarts, for a reason not traced.

## Left open
- In both bursts of single requests the generators fell behind and never recovered. A site that is told to pause leaves the generator's
  compiled path, which is the suspected cause. Whether the servers would shed that load is not known, and they had 3 and 4 elections.
- `generator_lag_p99_ms` reads 35 to 94 ms in runs whose acceptance p99 is about 50 ms. It is the maximum over the generators, and was not traced.
- Not measured again: the large stores and the cold cache, model distribution, Raft alone and the peers.

## Separate machines, after the work on the leader and the stalls
Virtual machines of 4 cores, default traffic, no tracing. These are all the runs, in their order. None had a violation, but
a run on an existing cluster does not compare the lines' final totals. Times are in ms.

### 60 machines, at 710aa5f
18 replicas, 23 gateways and 19 load machines. Each run starts at its full rate, on new processes and empty stores.
At 17251a5, 2.9% were late at 125,000 a second, 22% at 175,000 and 36% at 250,000.

| Offered a second; seconds | Killed | Acceptance p50; p99 | Late; `timeout` | Late after 4 s | Raft terms | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 125,000; 15 | | 77; 226 | 40,896; 2,115 | 0 | 1 | 1.13 |
| 250,000; 15 | | Void: the sites connected 2 s after the start | | | | |
| 250,000; 15 | | 95; 460 | 238,008; 2,262 | 3,222 | 3 | 0.35 |
| 250,000; 24 | A follower, at 14 s | 103; 501 | 473,466; 15,540 | 282,372 | 5 | 0.29 |
| 175,000; 20 | | 86; 185 | 58,533; 1,830 | 3,709 | 5 | 0.36 |
| 1,200,000 in batches of 500; 8 | | 94; 518 | 4,512,194; 22,744 | 2.3 million | 9 | 0.19 |
| 125,000; 20 | The leader, at 10 s | 79; 349 | 106,482; 969 | 36,935 | 5 | 0.55 |

- **Every run of single requests had a burst of late decisions in its first 3.4 s, and a new leader in the busiest region.** At 125,000 a second it began after
  1.7 s both times. That is about when the first table of 131,072 rows would fill, which is a guess: nothing was traced.
- The follower was killed by mistake: it had led at the start. In that second, 1,495 were late. From 16 s on, and so before its restart at 17 s, 236,428 more were.
- Losing the leader made 36,773 late within 1.6 s, although its successor was elected after 0.2 s. The gateways had rejected 21,754 of them.
- The busiest leader's loop used 0.74 to 0.84 cores at 250,000 a second and in batches. Quiet regions' leaders reached 0.85 too, so
  this share does not show the headroom. No gateway's loop used over 0.68, and no machine over 2.9 of its 4 cores.
- Not run, for lack of time: repeats, the leader's loss at 250,000 a second, fewer machines, and 800,000 a second in batches.

### 18 machines, at c7d380f
The same replicas' machines, two of each region with a gateway, and five load machines. 25,000 requests a second.
One machine of another region lost 1.7 to 2.3 cores to its host in every run of 20 s, which the rule for disturbed runs does not count.

| Run | Seconds | Acceptance p50; p99 | Late; `timeout` | Raft terms | Steal |
| --- | --- | --- | --- | --- | --- |
| Without rounds | 600 | 72; 581 | 474,083; 36,474 | 4 | 0.27 |
| Floor | 20 | 51.2; 83.4 | None | | 0.37 |
| Without rounds | 20 | 64.3; 105.7 | None | 0 | 0.43 |
| `--rounds` | 20 | 59.4; 109.6 | 3; 0 | 0 | 0.13 |
| Floor | 20 | 48.4; 73.1 | None | | 0.79 |
| Without rounds | 20 | 54.0; 76.6 | None | 0 | 0.27 |
| `--rounds` | 20 | 63.4; 110.0 | None | 0 | 0.08 |
| Floor | 20 | 49.4; 70.5 | None | | 0.07 |
| Without rounds | 20 | 55.0; 84.7 | None | 0 | 0.13 |

- **The run of 10 minutes is far worse than any before it**, although it was undisturbed. [The last traced run](stalls.md) had 85 late in 300 s; this
  one had 57 in its first 140 s and 73,000 in 300 s. Its slowest decision took 60 s, which is not explained.
- Its largest bursts began at 226, 461 and 546 s, and took 6 s each. In the first two, the busiest leader's machine wrote 20 to 45 MB/s instead of 4, and its
  servers went from about 1.25 cores to 1.55 while their busiest loop fell from 0.8 to between 0.3 and 0.7. So a merge probably kept that loop from the GIL or a core. It was not traced.
- That leader shared its machine with a gateway, and the machine used 2.65 cores. So did the leader of the slowest short run without rounds, but not those of the other two.
- Not run, for lack of time: the third run with rounds, floods, bursts and silent machines. `--cold-cache` does not work with `--cluster`.

## One machine, final runs
Three fresh machines of 32 cores: D at e1c62b2, E at 8cb792c, and F at dbb83f5. Only F has the last two fixes: no thread faults in new tables, and the
descriptor table grows at the start. Cases alternated on each machine, and a cell lists their runs in order. No run had a violation, and each compared the
lines' final totals. Times are in ms; * marks a disturbed run. Runs took 20 s at 25,000 requests a second unless stated.

| Machine | Run | Acceptance p50 | p99 | Late; `timeout` | Elections | Server cores | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| D | Floor | 38.8, 38.4, 38.9 | 41.8, 41.2, 42.6 | | | 5.9, 5.5, 5.9 | 0.02, 0.01, 0.08 |
| D | 0.2.0 | 47.3, 47.9, 50.8 | 99.6, 98.7, 130.1 | 7, 0, 191; 0, 0, 87 | 0 | 11.4, 11.2, 11.5 | 0.02, 0.08, 0.21 |
| D | Default | 41.9, 41.7, 42.5 | 51.5, 55.0, 62.8 | 0, 21, 727; 0 | 1, 2, 2 | 10.3, 10.0, 10.5 | 0.03 at most |
| D | `--rounds` | 45.7, 45.4, 45.9 | 65.5, 60.2, 65.0 | 0, 0, 21; 0 | 1, 3, 3 | 10.6, 10.7, 10.9 | 0.06 at most |
| D | `--mix refused`, 12 s | 40.0, 39.9, 40.0 | 48.4, 47.4, 47.6 | None | 0 | 8.4, 8.4, 8.3 | 0.01 at most |
| E | Default | 92*, 50*, 42.7 | 1,077*, 115*, 65.1 | 76,496, 33, 0; 6,243, 0, 358 | 8, 0, 1 | 8.8, 10.6, 10.5 | 13.98, 5.08, 0.2 |
| E | Without the thread | 59*, 52*, 41.6 | 380*, 77*, 50.4 | 41,195, 0, 0; 2,933, 0, 0 | 4, 1, 0 | 9.5, 11.0, 10.1 | 8.51, 5.04, 0.02 |
| F | Default | 54*, 40.9, 41.3 | 79*, 177.9, 48.7 | 0, 6,935, 0; 0, 2,091, 0 | 0 | 10.7, 9.3, 9.7 | 6.78, 0, 0.01 |
| F | `--rounds` | 64*, 44.4, 45.8 | 98*, 56.0, 59.2 | None | 0 | 9.9, 10.2, 10.9 | 7.27, 0.01, 0.06 |
| F | `--flood lookups` | 63*, 43.0, 44.3 | 102*, 54.4, 63.3 | None | 0 | 10.5, 10.4, 10.8 | 8.67, 0.04, 0.44 |
| F | `--flood cancellations` | 46*, 45.2, 43.4 | 61*, 59.7, 56.9 | None | 0 | 10.4, 11.1, 10.0 | 1.06, 0.05, 0.01 |
| F | `--stored 1000000`, 12 s | 43.0, 42.6, 42.3 | 50.6, 51.0, 51.7 | None | 0 | 10.5, 10.3, 10.1 | 0.41, 0.02, 0.01 |
| F | The same with `--cold-cache` | 72*, 62.7, 58.0 | 126*, 103.5, 91.5 | 1,151, 46, 0; 0 | 0 | 12.0, 12.3, 11.9 | 2.78, 0.03, 0.01 |

The second of a snapshot had 1.60, 2.98 and 3.65 times the p99 of the others on D, and 1.18*, 0.22 and 1.03 times on F. For 0.2.0 it was 1.60, 1.29 and 1.04.

**D showed a regression.** The replicas' logs gave a silence of 32 to 38 ms before each new term, so all were election timeouts, and none was a slow leader's
handover. Those under load came after 12 to 20 s, with and without rounds, and others followed within 2 s of its end. E alternated the default with a version whose
[thread for page faults](leader-cost.md) did nothing. Only its last pair was undisturbed. F had no election in 18 runs at this rate, but it has both fixes, so it does not separate them.

Rates, for 10 s each, with batches of 500 from 1,200 sites:

| Machine | Offered a second | Decided a second | Acceptance p99; p99.9 | Late; `timeout` | Elections | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| D | 175,000 single, 12 generators | 174,999 | 133; 159 | 23; 0 | 0 | 0.06 |
| E | 200,000 single, 12 generators | 153,198 | 1,042; 1,852 | 551,933; 12,124 | 3 | 2.16* |
| F | 200,000 single | 194,600 | 151; 182 | 49,279; 0 | 0 | 2.57* |
| F | 500,000 | 494,339 | 115; 201 | 57,544; 0 | 0 | 0.87* |
| D | 600,000 | 566,489 | 141; 259 | 330,757; 0 | 0 | 0.01 |
| F | 1,100,000, young | 709,779 | 178; 2,369 | 2,883,082; 22,832 | 0 | 3.44* |

Bursts of four times the rate for 7 s of 14, in thousands of timely decisions a second. Before each, the rate was as offered.
A miss is late for another reason than a rejection; a run had 2,975,000 single requests, or 10.5 million in batches.

| Machine | Run | During | After | Rejection p99 | Misses | Elections | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| E | 85,000 single | 180*, 154*, 248 | 82, 82, 83 | 84, 187, 74 | 74,499, 215,453, 10,140 | 0 | 3.28, 5.7, 0.02 |
| F | The same | 208*, 242 | 82, 83 | 58, 79 | 30,302, 12,905 | 1, 0 | 2.17, 0.02 |
| E | One careless operator | 179*, 118*, 243 | 82, 79, 83 | 4,764, 4,997, 73 | 147,453, 347,474, 64,478 | 0, 1, 0 | 1.99, 5.99, 0.01 |
| F | The same | 177*, 222 | 82, 83 | 4,893, 71 | 138,443, 82,692 | 0 | 3.52, 0.01 |
| E | 14 careless operators | 61*, 8*, 166 | 53, 23, 62 | 5,332, 6,209, 5,174 | 1,591,330, 2,370,322, 954,428 | 0, 5, 1 | 1.52, 4.78, 0.01 |
| E | 300,000 in batches | 794, 773, 797 | 292, 288, 290 | 46, 48, 47 | 97,013, 108,179, 91,494 | 0, 0, 1 | 0.01 at most |

The peers ran once on F, each with one client count, which was not tuned. PostgreSQL decided 18,292 a second for 64 clients, and 258,358 in batches for 8, over 5 s with 0.38
cores of steal. PySyncObj decided 26,129 with 4,000 in flight, and 251,750 with 64 batches, over 4 s without steal. Before 0.3.0, they had reached 20,200 and 344,000, and 37,500 and 275,000.

- **F's second default run stalled without steal or an election**, outside the seconds of the busiest leader's snapshots. Its p99.9 was 643 ms. It was not traced.
  It was the first run after the peers, so their writes may have delayed the disk, which is a guess.
- The bursts were planned as twice the saturation rate, but the servers decided more in them than expected: the offered rate was only 1.4 and 1.5 times that. A steady peak was not established.
- In batches, a generator's lag p99 reached 0.2 to 1.8 s, so part of their p99.9 is the generator's.
- Not run, for lack of time: the floor and 0.2.0 on F, repeats of the rates and the peers, a batch rate with under 1% late, and the floods `plain` and `unfit`.

## 18 machines, without the page thread
The machines of the run at c7d380f, now at f417a00, without rounds or tracing. One run each, neither disturbed, with no violation.

| Seconds | Acceptance p50; p99, ms | Slowest, ms | Late; `timeout` | In 100,000 | Elections | Steal |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | 64; 118 | 727 | 3,063; 1 | 41 | 1 | 0.13 |
| 600 | 64; 162 | 1,914 | 92,854; 4,815 | 651 | 1 | 0.10 |

That is a fifth of c7d380f's 3.4%, but **eleven times the 59 in 100,000 of the first run of 10 minutes**, which was on other machines. So a
regression since 74eac43 is not ruled out. The second run had none late in its first 120 s, and its six largest bursts were mostly in the busiest region,
whose commits took 9.5 ms on average against 3 to 5 elsewhere. Merges and the growing number of files are the suspects, and sealing by lead time
has doubled both. The sender thread is another. None was tested. The next step is to alternate 74eac43 and this code on the same machines, with tracing.

## Stored shifts
The runs [beside the store](earlier-figures.md#beside-the-store) are of 5a9ef90. The one of lookups among 200 million shifts was ended after 200 s, before it had a result.
