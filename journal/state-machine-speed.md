# State machine speed

## Limit
An accepted shift visits its source's table twice and sends two messages to each participant. With
the table in cache that is a few hundred instructions: about 100 ns, or 10M shifts a second. The
target needs 1.2M a second on the busiest leader, beside its network and log work.

## Trials
`python benchmarks/state_machine.py`, a quiet 32-core EPYC, three alternating runs. Nanoseconds for
each request in the source region, in batches of 1,000, over a two-line route.

| Version | Accepted | Refused |
| --- | --- | --- |
| First version | 855, 1,078, 1,276 | 474, 578, 526 |
| Prefetch the hash slot 8 operations ahead | 713, 714, 946 | 360, 446, 338 |
| Prefetch, and force inlining | 400, 353, 339 | 112, 95, 96 |

**Wrong guess:** the first suspect was passing the nested tuple of 17 arrays by value to every
subroutine. Forced inlining alone changed little (816 to 788 ns, one run each on a shared machine),
and `perf` then showed one instruction with a third of the kernels' samples: the load of the hash
slot. The copies had been hidden behind that miss, and inlining paid only after the prefetch.

## Numba's cache
Numba invalidates a cached kernel only when the file that defines it changes. The kernels call
subroutines in other files, so an upgrade by `git pull` would have left replicas running different
machine code on the same log. `cerise.jit` stamps the cache with every kernel file of the directory.

## After the flexible requests
These figures are from a busy shared machine, where repeats differ by 40%, so they show only directions.

| Change | Effect |
| --- | --- |
| Rows of 144 bytes, credits and shares | In batches of 2,000, holding a shift took 109 ns instead of 86, and a transit region's prepare 107 instead of 74 |
| A first pass that ignores credits and sites, and prefetching new rows | 99 and 86 ns, against 89 and 77 in the same run. A record still costs about a tenth more than before |
| Pass the state by reference, so that no call unboxes its 26 arrays | An entry with 5 chunks and 30 requests took 36 and 41 µs instead of 68 and 79 |
| One kernel call for a whole entry (considered) | It would save under 1% of a core at 500 entries a second |

A flexible request with 270 possible starts takes about 0.4 µs at its source if the first fits, and
1.4 µs if none does.
