# Sustained overload

## Problem
Runs at 250,000 requests a second [collapsed within two minutes](measurements-0.5.0.md#single-requests), with saturated load generators. The target: at twice the saturation rate, 90% of the peak is decided in time,
the rest is rejected in time, there is no election, and all is normal 2 s afterwards.

**The trigger** is the store's age: row searches take the last slack of [the two busiest leaders](where-the-time-goes.md#ten-times-the-load-on-one-machine). **What made it last** is [the gateways' window](bugs/gateways/late-region-stays-late.md), and the generators,
which handle every `unknown` and repeat in Python. The earlier simulations had missed it, because they sent only reservations, and no repeats after `unknown`.

## Method
- **Simulation:** `tests/gateway/overload_simulation.py` has the client's sessions, two real dispatchers and a region that queues everything. A quarter of the requests are cancellations, at a multiple of the others' cost.
  It does not model the gateways' CPU time. Figures are for seconds 1 to 8 of the overload.
- **Real processes:** `benchmarks/overload.py` confines the servers to few cores, and prints each period. Its store is filled with `--stored`, not by five minutes of traffic.

The schedule also cancels shifts that were rejected, which a real site does not. In one run those were 60% of the cancellations. That makes the overload harder, and was kept.

## Simulation
Timely decisions as a share of the capacity; late results. Cancellations come first, so twice the load with a cost of 2 allows only 75%.

| Capacity a second; load; a cancellation's cost | 0.5.0 | An early version without change 4 | Final |
| --- | --- | --- | --- |
| 60,000; 2; 1 | 96%; 0.8% | 98%; 0.1% | 99%; 0.03% |
| 60,000; 2; 2 | 55%; 5.9% | 69%; 1.5% | 71%; 1.1% |
| 60,000; 1.15; 2 | 89%; 2.3% | 88%; 2.5% | 95%; 0.05% |
| 60,000; 4; 2 | 39%; 16% | 33%; 17% | 34%; 17% |
| 10,000; 2; 1 | **0, and no recovery** | 88%; 0.9% | 87%; 1.1% |
| 10,000; 1.15; 2 | **2%, and no recovery** | 80%; 5.5% | 96%; 0.2% |

| Change | Its gain |
| --- | --- |
| 1. Answers for expired requests count as overload, and the urgent limit is then twice the ordinary one | The second row rose to 72%, and the fifth to 75%. With a cost of 2 and a capacity of 10,000, still 0 |
| 2. The headroom shrinks to 128 while answers are almost late | That case rose to 57%, and recovered |
| 3. An urgent request's weight is the root of the operator's unused share, not its square | Against a linear weight, the second row's late results fell from 1.7 to 0.5%. One pair of real runs had 13,600 and 3,900 late cancellations a second |
| 4. Three rises of the latency, to over 130 ms, count as overload | The third and last rows |
| 5. [Urgent repeats wait for one pause, and repeats share frames](bugs/client/cancellation-waits-for-every-pause.md) | No change in these rows |

**Mistakes**
- A light operator's margin of half the limit rejected it when the limit first fell. It is 120 ms of throughput again.
- Answers for expired requests also follow a stall. Four stalls of 0.6 s at 10,000 a second then rejected 11,775 requests instead of 215. Now a falling latency excuses them, and 125 are rejected.
- **The headroom first shrank from 130 ms on, and grew only below 60.** Servers that wait for a core are slow at any load, so it stayed at its minimum. One real run decided 9,000 a second instead of about 80,000,
  and a simulation with latencies of 40 to 150 ms decided 12,000 instead of 40,000. It now shrinks from 160 ms on and otherwise grows, which gives 38,000.

**Only considered:** counting expired requests in the window, which would let cancellations for an unreachable region fill it. Shedding at any lasting latency over 130 ms, which would reject after a disk slows down.
Giving up a rejected cancellation at once, which meets the target by leaving the shift booked.

**A cost:** four stalls of 150 ms at half of a capacity of 100,000 reject 28,300 requests instead of 18,300 (before the last correction). At a tenth of it, stalls of up to 0.6 s cost the same as before.

## Six regions on 32 cores
One run of f95aa335 on a dedicated machine: `--replica-cores 10 --generators 17 --stored 2000000 --rate 38861 --burst-rate 155444 --quiet-seconds 7`. It was **disturbed** (0.97 cores of steal time), and had no election and no violation.
The peak is from a run just before it (0.47 cores): 70,000 a second had nothing late, and of 110,000, 77,700 were timely. The previous rules were not run beside it.

| Seconds of the overload | 0 to 1 | 1 to 20 | 20 to 100 | 100 to 120 | 2 to 7 after it |
| --- | --- | --- | --- | --- | --- |
| Timely decisions, share of the peak | 78% | 81% | 88 to 99% | **13%** | 27% of the load |
| Neither decided nor rejected in time | 43% | 12% | 7 to 10% | 34% | 35% |
| An acceptance: typical; slowest 1%, ms | 171; 12,000 | 110; 2,200 | 110 to 120; up to 5,400 | 277; 39,000 | 242; 21,000 |
| The busiest replica; gateway; generator, running or waiting for a core | 0.92; 0.90; 0.85 | 0.93; 0.92; 0.87 | 0.94; 0.93; 0.84 | 0.93; 0.93; 0.98 | 0.95; 0.91; 0.89 |

**It held for 100 s, then collapsed, and had not recovered 7 s after the overload.** That run's generators [shared the servers' cores](#the-collapse-after-100-seconds), and the steal time was not recorded by period. The generators had a sixth of their time left before it, not a third, and none during it.
So this run again does not show whether the servers alone would recover. The slowest final answer to a cancellation took 96 s. The next run needs fewer cores for the servers, and steal time by period.

## Real processes
Alternating runs on six cores of a busy shared machine, with the files on `tmpfs` and two regions. "Before" is the same commit with the gateway's and client's rules of 0.5.0. No run had a violation, and steal time was at most 0.17 cores.
**The machine's speed varied by a factor of two or more,** so the peak is known only roughly, and the target's 90% cannot be judged. **250,000 a second were not run again.**

- **Singles:** `--sites 2000 --generators 3 --replica-cores 2 --rate 6000 --burst-rate 34000 --quiet-seconds 6 --stored 2000000`. All ten servers share two cores, and the peak was 12,000 to 21,000.
- **Batches:** `--sites 1000 --generators 3 --replica-cores 2 --gateway-cores 1 --batch-size 20 --rate 40000 --burst-rate 200000 --burst-seconds 30 --quiet-seconds 4 --stored 1000000`. The peak was 75,000 to 180,000.

| Load | Version | Timely, 1,000/s | Late, % | Busiest generator, share of its time | Elections |
| --- | --- | --- | --- | --- | --- |
| Singles | Before | 7.4, 4.0 | 30, 33 | 0.80, 0.83 | 5, 6 |
| | ac11d292, with the headroom's mistake | 8.5, 9.2 | 7, 7 | 0.56, 0.56 | 17, 17 |
| | Before | 6.7, 1.1 | 34, 31 | 0.80, 0.96 | 0, 1 |
| | **50cfe2b6** | 11.3, 8.3 | 16, 19 | 0.62, 0.73 | 0, 0 |
| Batches | Before | 78, 91, 77 | 3.9, 4.5, 5.5 | 0.45, 0.38, 0.46 | 0, 1, 0 |
| | 91379ee6, with that mistake | **9**, 72, 99 | 21, 4.4, 2.5 | 0.89, 0.44, 0.36 | 0, 0, 0 |
| | Before | 77, 89, 76 | 5.6, 4.3, 5.9 | 0.47, 0.42, 0.49 | 0, 0, 0 |
| | **50cfe2b6** | 58, 91, 80 | 7.9, 2.5, 3.6 | 0.59, 0.41, 0.43 | 0, 0, 0 |

- Single requests gain, and batches show no difference. In batches, all was normal 2 s after the overload in the last six runs. With single requests, 26% and 9% were still late then, against 0 and 37% before.
- **The correction of the headroom has a cost:** a slow region again runs close to the deadline, and more of its results are late.
- **Both final runs of single requests had half a minute with 3,500 and 1,000 timely decisions a second.** The machine was presumably slowest then. Cancellations alone were 8,500 a second, and rejecting them took the gateways' time.
- The longest wait for a cancellation's final answer was 38 and 60 s, against 53 and 122 s. The client gives up after 5 s, and the generator then submits an uncertain one again.
- All elections that were looked at were voluntary handovers between equally starved replicas. They ended with 635e7a32, which takes no starved follower as a successor.

| Where the time goes, in one run of single requests on ac11d292 | Cores |
| --- | --- |
| The two leaders' loops; their other threads | 0.73; about 0.2 |
| Four followers' loops | 0.50 |
| Four gateways | 0.73 |
| Idle | 0.02 of 2 |

The threads' figures are from `top` over 3 s, and add up to slightly more than the two cores. An acceptance took about 100 ms, of which 32 are the limit and the rest mostly waits for a core.

## The collapse after 100 seconds
`experiments/overload_causes.py` adds each period's answers by kind, the cores by role, the steal time and the gateways' usual latency.

**The benchmark had a bug.** With 16 cores or more, the run pins each generator to one of the first cores, and confining the servers to those cores skipped pinned threads. So every rejection took cores from the servers.
With 8 cores and 110,000 a second, the servers got 5.3 cores, 2,000 to 12,000 decisions a second were timely, a cancellation waited 150 s, and nothing recovered in 7 s. The earlier run on 32 cores had the same bug.
**Without it, both versions are normal 2 s after the overload,** and the generators run 0.4 to 0.66 of their time.

**The fall at second 100 remains, in both versions.** Timely decisions fell from 46,000 to 79,000 a second to 27,000 and 13,000. It came without steal time, and the replicas' CPU time rose with it, from 4.6 cores to 5.0 or 5.2.
In the 2 s after the overload they still used 5.4 and 5.9, against 4.3 and 4.1 at that load before it. So the trigger is background work of the replicas. Sixteen files of accepted shifts are merged at once, and one is sealed
every 5 s, which fits the time. The threads were sampled only [later](#merges-and-cancellations). Nothing lowers a merge's priority, and a region's three replicas start it together. That was not changed, for lack of time.

### Three faults that the simulation showed
**Their fixes were undone.** With them, the real run decided 24,000 a second in time in its first second, 30,000 to 65,000 until second 100, and then 20,000. Steal time took up to 0.52 cores.
[The bug's entry](bugs/gateways/overload-feeds-itself.md) has their causes. Timely decisions as a share of the capacity, and late results:

| Capacity; load; a cancellation's cost | Measure | Before | After |
| --- | --- | --- | --- |
| 60,000; 2; 1 | Late in the first second | 13% | 0 to 0.3% |
| 20,000; 2; 1 | The same | 25% | 7% |
| 10,000; 2; 2 | The same | 43% | 23% |
| 20,000; 4; 2 | Timely in seconds 5 to 7, of a possible 62% | 27 to 29% | 59 to 61% |
| | Decided 2 s after it; the slowest, ms | 34 to 37%; 2,200 | All; 81 |
| 20,000; 2; 3 | Timely; cancellations that end undone | 35%; 10% | 52%; 4% |
| 10,000; 2; 2, for 60 s | Timely in the last 15 s | 33 to 48% | 71 to 74%, before the last adjustments |
| 20,000; 2; 2, while decisions take 140 ms for 5 s | Timely then; in the 50 s afterwards | **26%**; 45 to 64% | **7%**; 60 to 75%, likewise |

**Real processes did not confirm a gain.** In the one pair of runs without the benchmark's bug, the new rules decided 40,000 a second in time and the old 50,000, in seconds 1 to 120. The host withheld 0.13 cores from the former and 0.02 from the latter,
and a short trial of the old rules with 0.24 to 0.66 decided 40,000 to 49,000. In the pair with the bug, the new rules decided 6,000 to 12,000 and the old 2,000 to 5,000. The last row above is the likely cause if there is a loss.
On shared cores the usual latency still rose from 36 ms to about 100, as it should if waits for a core are the region's own latency.

**Failed attempts**
- The client first decided by itself that a rejected repeat starts no pause. The gateway had sometimes paused it all the same, and then rejected its reservations. Now the answer says which it is.
- Repeats that followed a site to its other gateway looked new there, and took 5 to 10% of the capacity. Lowering their credit moved the tests' results only by chance. They now return to their gateway.
- A growing queue was first recognized by its length alone, which rejected requests after a lasting rise of the latency. With an excess of 128 instead of 500, a capacity of 10,000 had 1.6% late in the first second, but one batch could have triggered it.

**Only considered:** a retry budget in requests at the client, which stalls an idle site's large batch. Holding new cancellations during a pause, which makes all of them late.

## Merges and cancellations
`experiments/overload_threads` names the replicas' threads, samples their CPU time, and logs or skips their merges. Each row is one run on a dedicated 32-core machine, with the manual's options, in this order. None had a violation.
The first two are of 76e20cd2, the next five of 33c14791, and the last two of fac032c8 with a `_CANCEL_SHARE` of 0. Runs marked * were disturbed.

| Variant | Timely, 1,000/s: seconds 0 to 100, by 10 s | 100 to 120 | The maintenance threads' cores: before; then | Steal time, cores | Slowest cancellation, s |
| --- | --- | --- | --- | --- | --- |
| Default* | 16 to 31 | 20, 21 | 0.3; 0.9, 0.9 | 0.3 to 2.3 | 56 |
| **No merges of shifts** | 34 to 62 | **59, 56** | 0.3; 0.3, 0.3 | Up to 0.33 | 12 |
| Paused merges* | 8 to 25 | 28, 28 | 0.3; 0.3, 0.3 | 0.5 to 5.3 | 50 |
| Default* | 11 to 22 | 16, 9 | 0.3; 0.5, 1.2 | 0.9 to 4.7 | 53 |
| Paused merges* | 15 to 34 | 17, 14 | 0.3; 0.3, 0.3 | 0.1 to 3.8 | 33 |
| **Default** | 31 to 85 | **47, 20** | 0.3; 0.9, 1.5 | Up to 0.03 | 13 |
| **Paused merges,** for 200 s | 39 to 62 | 34, 35, and then 25, 34, 41, 31, **20**, 44, 46, 55 | 0.3; 0.3 to 0.5, and 0.9 from second 160 | Up to 0.06 | 14 |
| No cancellations | 59 to 77 | **35, 37** | 0.4; 1.6, 1.5 | Up to 0.03 | |
| The same at 145,800 a second | 62 to 87 | **38, 38** | 0.4; 1.1, 1.6 | Up to 0.07 | |

**The merges are the trigger.** They began 96 to 101 s into the overload, and those of accepted shifts took 19 CPU seconds in the undisturbed default run. Without them there is no fall.
The 30 loops share the cores equally: the busiest runs 0.28 of the time and waits 0.66, and beside the merges 0.21 and 0.75. A typical acceptance then takes 186 ms instead of about 100.

**They are not the whole miss.** Before any merge, and without steal time, the default run had 20 s at 31,000 to 33,000. Without cancellations, no such period was below 59,000.
That fits [the repeats' feedback](bugs/gateways/overload-feeds-itself.md), but the rule that causes it was not isolated. Even without cancellations, up to 8% of the results were late before the merges.

**Pausing the merges lost, and is `experiments/merge_pacer.patch`.** While the loop waits for a core over 0.4 of the time, a merge pauses for 50 times its CPU time, for at most 60 s.
It keeps the threads at 0.3 cores, as intended. But the merges need about 0.25 cores on average, so the same fall came when the 60 s ended. In seconds 100 to 120, the one undisturbed pair had the same mean.
The postponed merges also took 2 cores after the overload, when a typical acceptance took 42 to 61 ms instead of 37 to 42. A third pair was not run, and the first two runs with pauses were disturbed, so a small gain would not have shown.

**Only considered:** a lower priority, with which the thread would wait for a core while it holds the GIL. Staggering, which spreads the same CPU time as the pauses did, without suspending other maintenance.
Pauses without a limit, which let files accumulate for as long as an overload lasts. Admission was not changed.

## What stands in the way
- **Overloaded servers that share cores are slow at any window.** Only decisions within 130 ms count as throughput, so the window closes when background work delays them further, until it has learned that latency.
- **A rejected cancellation is late,** since the client repeats it. They were a third to two thirds of the late results. If its answer is `unknown` at the timeout, no rule bounds the wait for a final one.
- **A steep overload of a small region is late at first,** because its queue exceeds the deadline before an answer shows it.
- **A cancellation costs more than a reservation,** and comes first. So fewer requests are decided than at the peak, although the region is as busy.
