# Setpoints that equipment can follow

## Problem
The linear program switches jobs freely. In `python -m benchmarks.depot_plans`, which replans every 5 minutes under prices that change every 15, eight vans were started 162 times
in one night, and 12 setpoints were below a charger's minimum of 4.1 kW. A minimum power and run time make both planning and admission integer problems, and an admitted job must still always finish.

## Design
Each job with a minimum power keeps a complete schedule in the site's state. Admission finds one. A plan replaces it only by another that an exact flow has checked, so a solver's timeout costs money and never a deadline.
The schedules' segments then enter the old program as jobs without slack, and the other jobs and the shifts are planned around them as before.

One run each, in processor time on a busy machine:

| Vans | Method | Starts | Cost | Refused | Seconds for a plan: median; most |
| --- | --- | --- | --- | --- | --- |
| 8 | No minimums, a lower bound | 162 | 16.17 | 0 | 0.01; 0.09 |
| 8 | **A mixed-integer program** | 25 | 16.31 | 0 | 1.2; 2.2 |
| 8 | The cheapest single run of each job in turn | 13 | 17.35 | 0 | 0.01; 0.10 |
| 100 | No minimums | 2,337 | 215.6 | 0 | 0.11; 0.48 |
| 100 | **Single runs** | 160 | 229.0 | 2 | 0.16; 0.36 |
| 1,000, two plans | No minimums | | | 0 | 12.2; 12.6 |
| 1,000, two plans | **Single runs** | | | 8 | 3.8; 3.9 |

The program is used up to 500 switching variables. To stay below that it switches in blocks of up to an hour, aligned with the clock. Its 2 s once blocked the daemon's event loop, and now run [in a thread](fleets.md#solves-off-the-event-loop).
In 60 random cases of four jobs it was within 2% of an optimum that enumerates every job's on and off patterns.

Only considered:
- **Integer variables in the whole program,** with shifts and later periods. It has no fallback that keeps an admission.
- **Rounding the linear plan.** Nothing guarantees that a rounding fits.
- **A cost for every job's change of power.** It spreads a job thinly up to its deadline, which removes its spare time. Only jobs with a minimum pay for starts and increases.

## What went wrong
Without a cost of delay, the integer program ran a job at any time under equal prices. The 8 vans then had 22 starts and cost 16.29.
A running job with less than one run's energy left could stop and start again, since a job's end may shorten its last run. Now it must continue.
A job that charges at exactly one power needs runs that end inside a period. So the program may exceed the energy by one period, and the runs are cut afterwards. It allows only as many starts as the energy can fill.
A plan stored a job's time before its own start as one run at the minimum power, since only the run's length seemed to matter. But a revision can start earlier than the last plan, and ran that power unless it found new runs.
[14 admitted jobs missed their deadlines](training-check-0.5.md) in one run of a fleet. The decided time now keeps its powers.

## Limits and regions
A temporary limit is a job without slack in the flow, and a lower cap in the program, where it must not count toward the peak. It limits the flexible load, because [no constraint reads a forecast](planner.md).

The program has one remote segment for the cheapest region. Only if a job has `regions` does it get one for each region, with a flow from each group of equal jobs.
The integer program sees just the cheapest region that any of its jobs may use.
