# Which jobs are admitted

## The problem

A job is admitted if it fits at home beside the admitted ones. The planner's linear program decided that, and refused jobs that fit in two ways:

- One call settles only the first refusal, so [a budget of calls](bugs/sites/feasible-job-misses-admission.md) left a feasible job behind 90 conflicting ones untested.
- The program [limits its periods](bugs/sites/large-plans-are-approximate.md), so two jobs in disjoint parts of one period counted as overlapping.

Feasibility has no costs in it. It is a flow of energy from jobs to the periods between all releases and deadlines.

## Options

| Option | Result |
| --- | --- |
| A program for each refused job, with bisection | 117 s for 1,000 jobs ([measured earlier](planner.md)), against a lead of 15 s |
| SciPy's `maximum_flow` (considered) | It starts from nothing for each job, and its capacities have 32 bits. It is the tests' reference |
| Augmenting paths in NumPy (considered) | An array operation for each visited job. Estimated at tens of seconds for 1,000 jobs |
| Dinic's algorithm in Numba, on integer energies | 1.1 to 5.4 s for 1,000 jobs (the initial plan's figure). No single unit serves jobs from 1e-9 to 1e12 kWh |
| **The same in floating point** | 0.01 to 1.5 s of processor time in 17 workloads of 1,000 jobs, one run each |

Each augmentation saturates an edge, so the algorithm ends whatever the rounding. A refused job's flow is simply removed: the
others may have moved, but keep their energy. In 300 random cases, each job's energy equals what it adds to SciPy's maximum flow
(`tests/learning/test_flow.py`).

The cost is that a site now imports Numba (0.8 s), and compiles one kernel at its first start (1.1 s).

## The flow as a schedule

Exact admission promises more than the approximate program can plan. If the program fails, the flow is the plan. It ignores costs and requests no shift.
This also replaces a bisection that left out jobs beyond the solver's numeric range.

- **A wrong first version** gave every job its exact share. One refused job then made any large site ignore its prices, since exact shares leave no slack.
  Now only admitted jobs need their exact share, and the others get what the program can plan.
- **The program can also be too hopeful.** Beyond 288 later periods it merges them, and a merged period hides that other jobs fill half of it. A job that needed
  200 kWh on the first day was planned less. So the flow checks what such a plan leaves for later.

A depot with 1,000 vehicles, in processor seconds for admission and plan (one run each):

| Power cap | Before | After |
| --- | --- | --- |
| 1,500 kW | 680 admitted, 2.5 + 1.5 s | 688 admitted, 2.0 + 4.1 s, and the plan ignores costs |
| 2,400 kW | All admitted, 0.9 + 1.0 s | 0.8 + 1.5 s |
| 4,000 kW | All admitted, 0.7 + 0.2 s | 0.3 + 0.5 s |

## Details for maintainers

**Reused names, and later tests of a job.** To start a new job under an old name, give it a new
  release and deadline. The old job must be finished, withdrawn, or due by that release. If it is both finished and withdrawn or past its
  deadline, a new deadline is enough.
- A job is *admitted* if it and every admitted job can finish at home. New jobs are tested in their order. Others get the capacity that is left, and each decision's `missed_kwh` says what they will lack.
  An admitted job stays admitted after a change, a progress report or a lower power cap, unless it no longer fits beside the other admitted jobs.
  A new or changed job without spare time is tested again if the first `apply_command` that runs it takes over 5 s. It must then fit although the next call is as slow.
- With hundreds of jobs that leave almost no spare capacity, a plan may meet the deadlines without regard to prices. The daemon then logs `plan_ignores_costs`.
