# The first measurement of the whole engine

Each part of the engine was measured alone, mostly on busy cores. This is the first series of all of them together: af6c98a against 0.4.0, three alternating
runs on a quiet 32-core virtual machine, default traffic, a new store. [The manual](../docs/performance/shifts.md) has the rated load. No run had a violation.

| Options | Measure | Runs; * is disturbed |
| --- | --- | --- |
| `--rate 300000`, 8 s | Decided, 1,000/s | 139*, 245, 233 |
| | Late, of 2.4 million | 1,503,278*, 501,894, 407,357 |
| | Acceptance p99, ms | 2,966*, 904, 886 |
| | Busiest gateway, cores | 0.64*, 0.98, 1.01 |
| | Busiest replica, cores | 0.57*, 0.67, 0.66 |
| `--rate 1000000 --batch-size 500`, 8 s | Decided, 1,000/s | 533, 659, 644 |
| | Late, of 8 million | 2,751,707, 2,272,598, 2,241,619 |
| | Acceptance p99, ms | 187, 174, 187 |
| | The generators' lag at p99, ms | 2,018, 886, 875 |
| `--fault repeated-stalls`, 12 s | Late | 0, 1,978, 0 |
| | `timeout` | 59, 503, 0 |

- The median fell below the floor's, and the p99 did not. I had expected both to move together, as they did in the prototype.
- Single requests are limited by one gateway, and no longer by a leader.
- With batches a load generator fell behind its schedule, so those runs do not show the product's limit.
- The stalls predate the [shorter takeover](takeover-cost.md).

## How it was built
The parts were written at the same time, against one contract: kernels without I/O, compiled separately and called through a pointer, which return to Python for anything rare.
An unbound [stage](engine-stages.md) always returns to Python, so each part could land alone, with a working cluster at every commit. One large kernel was only considered:
each edit would have recompiled all rules, which takes minutes.

**A leak that only the test suite showed.** Objects that share their fields with kernels held a NumPy view of themselves. The garbage collector does not follow an array's base,
so each simulated replica leaked 3 MB, and test processes reached 10 GB. The fields now live in a separate buffer.
