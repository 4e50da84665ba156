# Sending the prepare before the hold commits

## Problem
An acceptance takes one wide-area round trip and three local commits: hold, prepare and outcome. The
initial plan rejects on paper sending the prepare while the hold is still being committed. With
acceptance p99 a few milliseconds above its target of 45 ms, the gain was worth knowing.

## What was built
`experiments/latency/early_prepare.py` patches the real replica. The leader applies an entry as soon as
it has proposed it and sends the prepares at once. Answers, votes and outcomes wait for the commit, so
exactly one of the three commits leaves the path. The [README](../experiments/latency/README.md) says
how it breaks when leadership changes, and what a safe version would need.

## Measurements
`python experiments/latency/run.py early-prepare+alternate -- --duration 10`, on a 32-core virtual
machine shared with other work, with 30 ms between regions. The patch is switched on and off every
0.25 s within a run, because whole runs differed by far more than the effect. Each figure is the median
over those windows of the acceptance latency in ms. No run violated a promise.

| Load | p50, shipped | p50, early | Median difference of adjacent windows | Pairs where early is faster | p99, shipped | p99, early |
| --- | --- | --- | --- | --- | --- | --- |
| 6 regions, 25,000/s | 38.9 | 38.2 | -1.1 | 85% | 45.4 | 43.7 |
| The same | 42.7 | 41.7 | -1.4 | 72% | 52.2 | 49.7 |
| The same, disturbed by other work | 52.6 | 48.9 | -2.1 | 67% | 68.1 | 68.6 |
| The same, starved, 37% late | 123.2 | 128.8 | +1.8 | 48% | 481 | 446 |
| 2 regions, 10,000/s | 35.8 | 35.0 | -0.9 | 83% | 38.4 | 37.8 |

In the windows marked "shipped", an entry's requests are still applied before its messages, as the
patch needs. That costs a few microseconds for each entry.

## Decision
Not adopted. It gains 1 to 2 ms, or 3%, which is about one commit (0.8 to 1.8 ms in these runs). It
does nothing for refusals, which must wait for their commit anyway, nor for the stalls that make the
[tail](latency.md). Against that, regions would no longer exchange only committed state, which is
what lets a new leader resume a stream with no recovery protocol.

The gain grows with the commit time. With replicas 2 ms apart it should be about 3 ms (estimated, not
measured), where the target also allows 15 ms more.

## Wrong guess
It first seemed enough to send the outbox right after proposing. But an entry's votes precede its
prepares in the same ordered stream, so that would have sent uncommitted votes too, and measured the
gain of two commits.
