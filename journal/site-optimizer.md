# No setpoint waits for the optimizer

## The problem

Every decision and revision waited for HiGHS, on the event loop or in one shared thread, and its errors ended the daemon. Fleets guessed each site's solve time to decide early enough.
Depots had no setpoints for up to 78 s, and a limit took up to 167 s.

## Options

| Option | Outcome |
| --- | --- |
| Measure solve times, and decide earlier (considered) | 1,000 depots of 0.35 s need more than one interval |
| A timeout, and then the flow (considered) | The flow ignores prices, so a large site would never have a cheap plan |
| Always commit a fast plan first (considered) | Two calls of `apply_command` for each change, and a job with a minimum run time would start at any price |
| **Wait briefly, continue the last plan, and take the optimum when it arrives** | A small site behaves as before. A slow or failing solver costs only money |

## Continuing a plan

`continue_flow` starts from the powers of the last plan, cuts them to the present windows, energies and limits, and lets Dinic's algorithm add what is missing. The admitted jobs come first.
So it delivers as much as any plan, and changes nothing if nothing has changed. A bank's powers are cut to its limits and bounds.

The same step adopts a late optimum, whose state is some seconds old. Its runs of jobs with a minimum power are tested, and the old runs stay unless every admitted job still finishes.
A late optimum also resumes its negotiation of shifts, with the refusals so far. Otherwise each one would request a refused shift again.

Each site has one entry in a solver's queue, which a newer request takes over. Sites whose last plan took over 0.1 s share one thread, and the others another.
Admissions of 100 jobs or minimum powers have a third. If one is late, the event loop computes it from flows alone, and leaves out the jobs that were refused before.

## The event loop of a fleet

A first version stopped there, and 274 of 300 depots with 90 vehicles were still up to 26 s late. Without any solve, a decision reads its files, forecasts, and writes four files, while the solver's thread shares its core.
In a profile that took 48 ms of processor time with 90 vehicles, and 310 ms with 1,000. The sites were 40 ms apart.

So `site/pacing.py` measures how long each site's plans occupy the event loop, and the sites decide twice that time apart, up to 180 s in all. Revisions that are not urgent get half of the loop.
No solve starts while the loop lags, because the loop got only 28% of its core beside two of them.
A lower priority for the solver's thread (considered) would let it starve while it holds the GIL.

At an overbooked depot with 1,000 vehicles the flows alone took 17 s, and its decision was 7.6 s late. Each refused job searched the whole saturated network.
The flow now skips nodes that can no longer reach free capacity, and refuses a job that exceeds the last cut without a search. That decision was then 9.6 s early (one run each).

## Costs

- A site in a busy fleet decides up to 180 s earlier, and its revisions wait for their turn.
- While the optimizer is late, a new job runs as early as it can, and no new shift is requested.
- The flows still run on the event loop when they must. They take up to 1.5 s for 1,000 jobs ([measured earlier](job-admission.md)).
- `--once` and the library wait up to 60 s for each plan, since nothing revises it for them.
- The copy and the thread raise the processor time of a decision for one job from 1.5 to 2.0 ms to 3.2 to 4.0 ms (1,000 decisions through the library, three alternating runs on a loaded machine).
- With 25 overbooked depots of 1,000 vehicles on one core, no decision was late, but the event loop lagged by up to 5.8 s (one run). A revocation waits that long.
