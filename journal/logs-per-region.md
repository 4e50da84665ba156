# One or several logs per region

## Problem
A region's requests and messages all pass through one leader's event loop. At 25,000 requests a second
the busiest leader uses 0.8 of a core, and with batches it limits the whole cluster. Several logs per
region would divide that work.

## What was built
An emulation, `experiments/latency/split_logs.py`. The two busiest regions, the source of 42% of the
requests and the destination of 35%, each become two regions with the same lines. Each takes half of
the traffic, so there are 24 replicas instead of 18. Every copy of a line has the full limit, so the
emulation leaves out the cost of dividing capacity, and flatters this option.

## Measurements
`python experiments/latency/run.py split-logs -- --topology experiments/latency/split_logs.toml`
against `shipped`, with 30 ms between regions. No run violated a promise.

Single requests, on 30 cores of a shared virtual machine that was at least 94% idle at each start:

| Logs | Acceptance p50, ms | p99 | Busiest leader: cores | Its entries a second | Loops waiting for a core |
| --- | --- | --- | --- | --- | --- |
| One, 25,000/s, two runs | 37.9, 41.2 | 46, 55 | 0.81, 0.82 | 969, 714 | 2.5, 3.2 |
| Two, 25,000/s, one run | 62.3 | 90 | 0.65 | 312 | 8.4 |
| One, 12,500/s, one run | 40.0 | 51 | 0.81 | 796 | 2.1 |

The second row mostly shows that 54 event loops do not fit on 30 cores. The third is the best case,
in which every log has half the load and no further process competes. It is no faster, and the leader
is as busy: it makes an entry whenever its previous write ends, so its cost follows the number of
entries and frames, not of requests. More logs would add to exactly that cost, because every pair of
logs needs a stream.

Batches of 500, with 1,200,000 requests a second offered for 4 s, on the same machine, one run each:

| Logs | Decided a second | Replicas' cores |
| --- | --- | --- |
| One | 552,000 | 12.2 |
| Two | 725,000 | 14.8 |

## What a real version would cost (considered only)
- **Logs by line direction** keep one owner for each limit. But the busiest direction carries 60% of
  the requests and stays in one log, and choosing between routes that start on different lines would
  span logs, as would finding a repeated ID.
- **Logs by shift ID** divide any load evenly. But each line's capacity must then be divided too, which
  refuses requests that fit unless the logs rebalance, and quotas, limit changes and curtailment would
  need agreement between the logs.

## Decision
One log. Several gain nothing at the main job's rate, and help only with batches at more than twenty
times that rate. An alliance that needs more can split a region in its topology, along real lines.
