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
