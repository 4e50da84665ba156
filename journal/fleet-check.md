# The fleet check at the documented sizes

## The problem

The manual allows 1,000 sites for each worker, but the check had run only 32 data centers, with a working solver.

## The method

`python -m benchmarks.fleet_check run DIRECTORY --depots 1000 --workers 1` runs a fleet beside a cluster that trains. Ten of eleven sites are depots with 20 vehicles, and the others are banks that cross their range in one interval.
At one depot in ten, some vehicles have minimum powers. Each `apply_command` takes up to 0.9 s, and at one site in eight a tenth of the calls fail. A worker and its commands share one core.
Clients post vehicles, prices and limits. The worker is killed or paused, and its solver blocks or raises for minutes.

A simulated meter integrates what each equipment has applied. After a kill, the check excuses 20 s plus 40 ms for each site of a worker. That was set before the first run.

## Results

| Run | Machine | Faults of the fleet; of the solver | Due jobs that stayed admitted | Violations |
| --- | --- | --- | --- | --- |
| 1,000 sites, before any fix | Busy | None. It was stopped after 10 minutes | Not checked | The start took 324 s, and the next decisions were up to 4 s late |
| 1,000 sites, with fewer polls, seed 1, 15 minutes | Busy | 1; 2 | 1,979 | 9 `setpoint_missing`, at the interval that began during the first start. The five that were printed lasted up to 12 s |
| 1,000 sites, with [all fixes](bugs/sites/full-worker-starts-slowly.md), seed 2, 20 minutes | Busy | 4; 4 | 2,200 | None |
| 4,000 sites on four workers, f0497337, seed 12356, 4.5 minutes | Quiet | Unknown | Not checked | The run exceeded its time limit of 385 s before its check. The cause was not traced |
| The same, seed 25294 | Quiet | 0; 1 | 2,174 | None |
| The same, seed 14680 | Quiet | 0; 1 | 5,397 | None |
| 32 data centers with intervals of 5, 15 and 60 minutes, seed 3, 15 minutes | Busy | 26, and 39 of the cluster; 0 | 159 | None |
| 32 data centers, seed 1, 5 minutes | Busy | 6, and 16 of the cluster; 0 | 31 | 2 `load_after_release`, of 15 and 4 ms |

Those two came within 10 s of their source region's restart, and are explained by its log time, which the check compares with the equipment's wall clock. That region then dated its decisions up to 31 ms before their IDs were created, and the lag ended within two minutes. The check was left as it is.
The run had 51 curtailed shifts. With their reason replaced in the export, the check reported `no_coverage`.

In the checked runs, no admitted job lacked more than 1.1 s at full power. `plant` found all ten of its violations in the record of seed 1, among them one decision of one site that is 2 s late, and one that is missing.

## Not shown

- No later run of this check had an interval begin during the first start. [Another script](bugs/sites/starting-site-lacks-setpoints.md) reproduced the gaps of seed 1, and measured their fix.
- The runs of 4,000 sites had no kill, and one interval each.
- A fleet's token allows 10,000 sites, which takes three processes. One was run.
