# Sites: energy accounts, and time inside an interval

## Problem

Release 0.2.0 credited a job when an interval was decided, knew a job by its name and deadline, and
planned only whole intervals. A failing `apply_command` earned 166.7 kWh for each interval, a moved
deadline repeated 16.5 kWh, and a restart across a decision left five minutes without a setpoint.

## Credit

Crediting only after an interval (considered) leaves the next plan, made 15 s earlier, without the
running one. So a commitment is still credited when it is decided. The state also holds what the equipment
last confirmed, and as time passes the credit is exchanged for that. The same rule serves a bank's energy
and the peak of a demand charge. A late command triggers at most two revisions, since each is late too.

## Time inside an interval

| Option | Outcome |
| --- | --- |
| Scale a job's limit by its share of the interval (considered) | Two cars that arrive late in one interval could together exceed the cap |
| Count its full power for the whole interval (considered) | Refuses two cars that use a charger in turn |
| Split the interval at each release and deadline (chosen) | Exact. A setpoint keeps its meaning: this power from `start` to `end` |

Each split adds a variable for every job that spans it, so their total is limited to 30,000, and the
shortest windows go first. CPU seconds for one plan of overnight jobs, single runs on a loaded machine:

| Jobs | Whole intervals | With splits |
| --- | --- | --- |
| 100 | 0.10 | 0.36, with 487 periods |
| 1,000 | 3.4 to 4.8 | 5.8 to 10.4, with about 330 periods |

A limit of 10,000 took 7.0 s, so it gained nothing that these runs could show.

Splits do not help a car that is announced on arrival, because its interval is already decided. So any
change of input decides the rest of the running interval again. A restart uses the same step.

Each of 1,878 published charges at a Swiss charging site was planned alone from its arrival,
without prices, at its own maximum power and an efficiency of 0.95:

| Planner | Short | Got nothing |
| --- | --- | --- |
| Whole intervals, by calculation | 327 | 26 |
| With splits, through `Workload` | 0 | 0 |

## Which job is it?

The name alone (considered) would give tonight's `van` the progress of yesterday's. Name and release
(considered) would restart the job of a caller that posts `release = now` with each change. A job now
continues a record of its name with the same deadline, else one with the same release unless that is
finished and closed, else one that is open and unfinished at the new release.

## Prices at the edges

Without a price spread every battery plan cost the same, and the solver returned one that discharged
308 kWh. A cost of 0.0001 per MWh cycled makes it idle.

A series with only future prices was ignored. Merely admitting it is not enough: without history the
forecast is 0, so the hours without a price would look free. They now take the mean of the stored prices,
and get no shifts before the first one.
