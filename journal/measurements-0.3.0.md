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

The three bursts are [on the page](../docs/performance/shifts.md#overload): the first two on B, and the third on C with 1.68 cores of steal.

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
