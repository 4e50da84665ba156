# One load generator and one checker

## Problem
The benchmark and the fault runner each had a load generator and a checker, and neither measured what
users run.

- The benchmark pinned each server to a core. That gave a p99 of 48 ms, against 80 to 95 ms without.
- Its sites never retried, so a lost answer was `unknown` and its real latency stayed hidden. The fault
  runner's sites had a third copy of the failover rules, and dropped requests while between gateways.
- `--rounds` served no model to any site.

## What was built
Sites run `SiteSession`, the client's own failover logic, on an epoll loop. A tap on each socket logs every
copy sent and every answer received, and the session's results are flagged in the same log. So the checker
tests the gateways (one answer for each copy) and the client's conclusions (a final `rejected` booked
nothing). One site in a hundred is a real `AsyncClient`. On 18 machines its acceptance p99 was 116 and
121 ms where that of all sites was 119 and 129 ms, so the fast loop does not flatter the result.

| Choice | Reason and cost |
| --- | --- |
| The fault runner's record: wire records, and a shift number inside each ID | Every check is an array operation. The whole record is in memory, about 1 kB for each request; 3 million requests took 5 s to check. The benchmark's checker had read one partition at a time |
| The benchmark's precomputed schedules, also for faults | The old fault load cancelled a shift after its acceptance. A schedule cannot, but then cancellations and replacements race with the decision, which tests more |
| A real `AsyncClient` for every site (only considered) | Its traffic cannot be tapped |
| A decoder of the packed store inside the checker (only considered) | It would repeat the store's codec. Snapshots are read with the replicas' code and compared with what clients saw; logs are still parsed independently |
| All 9,000 sites download each 5 s model (only considered) | That is 5.4 GB/s, 60 times a deployment's mean. A twelfth of them download at the rate that meets the 60 s target |

The benchmark's source is about as large as before, although it gained flexible requests, the real client,
eight kinds of fault and ten checks.

## Mistakes in the generator
| Symptom | Cause |
| --- | --- |
| A rolling restart made 494,515 of 1,750,000 decisions late, by up to 76 s, but only 2% of the real clients' | The loop read one TLS record of each connection in an iteration. Once handshakes made iterations long, the busiest sites fell behind, timed out and reconnected. With all records read, and twice the generators, 5,559 of 1,250,000 were late |
| New requests were sent 12 s late after an outage | Sending got 0.5 ms of each iteration, and retries the rest. It now gets as much time as they took |
| A lag p99 of 15 to 25 ms on an idle machine | The figure included the untimed lookups after the run |
| Generators at 0.74 cores | A request costs about 130 us with the failover logic and a second connection's pings. 25,000 a second now get seven generators instead of four. One at 4,200 a second lags 0.1 ms at the median and 1.7 ms at p99 |
| `quota_exceeded` in two concurrent runs | A quota covers all intervals, so one run lifted the other's. Only window 0 sets quotas |

## Bugs found in the product
| Run | Finding |
| --- | --- |
| The first four forced recoveries under load | A rebuilding region answered from its old rows: a repeated ID got `accepted` after its site had been told `cancelled`. Such a shift now gets `rebuilding` until its route has reported |
| The same | A replacement of an ended shift, with one uncertain copy, was repeated 170 times in 60 s, because its rejection did not count as final |
| Six silent machines of 18 | One region had no leader for 3.2 s: the new leader compiled a kernel on its event loop |
| Seeds 105 to 107 | A forced recovery also loses cancellations that had found no shift. No other region knows of them, so the manual and the checker changed |
| Seed 108 | Refusals in other intervals delayed two flexible starts by up to 25 minutes, although their intervals were empty. A first start that fits is no longer delayed |

## What spoiled the final measurements
- One of 16 load machines was starved of CPU. It caused 60% of the late decisions in the silent-machine trials and 99% in the
  rolling restarts, and its floor generator did not connect in time. Check every machine's lag before a series.
- Successive runs on one cluster filled some lines, so 6% of the requests in those trials were refused for capacity.
- At 100,000 single requests a second, seven generators fell 5 s behind in two runs, which decided 44,000 a second. Twelve kept the rate.
- Seed 204 first ended in an error of the checker, which read a snapshot while a merge deleted its file. Seed 202 first
  failed on a port that was in use.
