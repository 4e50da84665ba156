# What cluster version 7 costs on the request path

Version 7 changes how requests are decided. Above all, a refusal now needs a lease from a peer. These runs compare
it with release 0.5.0, and upgrade that release under load.

**No run had a violation, and none shows a cost beyond the spread between runs.** That spread is wide: most cells have only two
undisturbed runs, so a cost of a few percent would not show. The quietest pair hints at 2 ms more for acceptances while a leader is killed.

## Method

0.5.0 (4b4f1c0f) and version 7 (5525e3d9) ran alternately, 0.5.0 first, on a quiet 32-core virtual machine (AMD EPYC, ext4, Python 3.11.7).
Each ran these commands in turn, three times, with its own load generators, compiled kernels, a new store and no warm-up:

```sh
cerise bench shifts --format json --duration 30
cerise bench shifts --format json --mix refused --fault kill-leader --duration 10
cerise bench shifts --format json --rate 300000 --duration 10
```

A cell lists the three runs in order. Runs marked * were disturbed: the host withheld over 0.5 cores.
The floor was not run beside them, and no store was aged.

## The default load: 750,000 requests at 25,000 a second

| Measure | 0.5.0 | Version 7 |
| --- | --- | --- |
| Cores withheld | 8.84*, 0.21, 0.03 | 4.00*, 0.38, 0.01 |
| Acceptance p99, ms | 204.8*, 43.9, 41.0 | 73.9*, 48.7, 41.2 |
| Late | 12,121*, 0, 0 | 0*, 0, 0 |
| Rejected | 242*, 0, 0 | 0*, 0, 0 |
| Server cores | 8.10*, 6.26, 6.24 | 7.25*, 6.29, 6.14 |
| Decided a second | 24,992*, 25,000, 25,000 | 25,000*, 25,000, 25,000 |

Only the first run of 0.5.0 had refusals: 3,777 timeouts, with a p99 of 580 ms.

## Mostly refusals, and the busiest leader is killed: 250,000 requests

| Measure | 0.5.0 | Version 7 |
| --- | --- | --- |
| Cores withheld | 0.32, 0.36, 0.01 | 0.09, 1.65*, 0.01 |
| Acceptance p99, ms | 52.2, 44.9, 43.8 | 44.7, 53.0*, 45.7 |
| Refusal p99, ms | 39.5, 39.0, 36.7 | 38.9, 41.2*, 37.5 |
| Late | 0, 0, 0 | 0, 0*, 0 |
| Rejected, all as `invalid` | 6,264, 6,295, 6,269 | 6,285, 6,320*, 6,292 |
| Server cores | 5.99, 6.07, 5.24 | 5.84, 6.35*, 5.45 |
| Decided a second | 24,374, 24,371, 24,373 | 24,372, 24,368*, 24,371 |

No run had a timeout, or a rejection for another reason, so the lease cost no availability in these failovers.

## Saturation: 3 million single requests at 300,000 a second

| Measure | 0.5.0 | Version 7 |
| --- | --- | --- |
| Cores withheld | 0.66*, 0.47, 0.01 | 0.05, 2.82*, 0.24 |
| Decided a second | 218,634*, 290,312, 296,455 | 294,082, 237,400*, 295,036 |
| Acceptance p99, ms | 1,237*, 133, 109 | 119, 302*, 119 |
| Refusal p99, ms | 2,153*, none, none | none, 1,645*, none |
| Late | 942,623*, 84,156, 30,739 | 51,704, 649,656*, 42,617 |
| Rejected | 632,569*, 96,882, 35,451 | 59,182, 626,001*, 49,640 |
| Server cores | 15.9*, 15.2, 15.1 | 15.0, 14.4*, 15.7 |

The busiest load generator used 0.88 to 0.97 cores, and the undisturbed runs decided 97 to 99% of the offered rate.
So these figures are a lower bound on the servers' peak, for both versions.

## The rolling upgrade from 0.5.0

```sh
cerise bench shifts --servers PREVIOUS --fault rolling-upgrade --upgrade-to . --duration 170
```

In one run of 4.25 million requests at 25,000 a second, there was **no violation, and no late, rejected or refused request.**
Version 7 was active after 145 s, so 25 s of the load ran on it. The acceptance p99 was 65.8 ms, and the run was disturbed, with 2.49 cores withheld.
The default mix has no refusals, so this run does not check refusals across the activation.

Two more runs before the release (880781a2), of 200 s at 15,000 a second on a machine that other work shared, had no violation. In the first, the host withheld 5.4 cores, and 88,770 decisions were late, nearly all from second 182 on, when the generators were late too.
In the second it withheld 1.0, and 7,003 were late, all in the first 13 s.
