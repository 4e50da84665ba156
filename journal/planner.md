# Planner: constraints that no forecast can break

Superseded in part by [job admission](job-admission.md), which decides the jobs that cannot finish.

## Problem

Energy, deadline and power cap must hold whatever the model says, yet the meter forecast has to be
worth something, or private data has no use.

## Options for the meter forecast

| Option | Result |
| --- | --- |
| Forecast headroom as the power cap (considered) | A wrong forecast breaks the cap or the deadline. A guard needs a second, fallback schedule inside the program |
| A quadratic cost on total load (considered) | The mean forecast would be optimal, but it is not a tariff that sites pay, and not a linear program |
| A fixed cap on flexible load, and a surcharge above the subscribed power (chosen) | Constraints never read a forecast. Tests plan with NaN, infinite and 1e300 forecasts |

The price of the choice: a site cannot use the connection's idle capacity above `power_cap_kw`.

## Options for other regions

A shift moves planned load to another region in the same interval, and counts toward the home cap.
The site can then run all of it at home until an acceptance arrives, and after a revocation, with no
new plan. Giving remote load its own time and cap (considered) could save more, but a revocation
close to the deadline could leave no feasible schedule.

## Solvers

One job is solved by sorting its segments, and everything else by HiGHS through SciPy. Sorting takes
0.3 ms against about 5 ms for the smallest linear program (the hourly battery).
Both are compared with exhaustive search.

Two cases needed care:

- With forecasts of 1e6 beside prices of 1, the program is badly scaled. The feasible loads form a
  polymatroid, so the optimum depends only on the order of the costs, and the solver got ranks. A
  demand charge breaks that structure, so it now gets bounded costs; the same tests pass.
- At negative prices a battery's program charges and discharges at once to waste energy. Binary
  variables would forbid it (considered). The planner keeps the net power and cuts it when the bank
  is full, which is always feasible and may forgo a little income.

## Demand charges

A month's peak couples all its days, but a plan covers one.

| Option | Result |
| --- | --- |
| A high overrun price above the peak so far (considered) | Linear in energy, so a depot that must exceed the peak does so at full power in the cheapest hour |
| The whole charge on any rise (considered) | Never raises the peak early in the month, when 30 days of cheap hours would repay it |
| A planned peak that costs its share of the remaining days, plus the expected excess over it (chosen) | One more variable in the same program |

The excess needs one constant: how many hours above the planned peak count as one event. Scores at
10 EUR a kW-month, on 41 real meters and the validation span of [quantile-policy.md](quantile-policy.md):

| Hours | 1 | 3 | 6 | 12 | No quantiles |
| --- | --- | --- | --- | --- | --- |
| The rule | 55.3 | 55.5 | 54.9 | 53.2 | 39.3 |
| The model | 58.0 | 61.3 | 62.4 | 61.1 | |

Five was chosen. Starting each month from the base load's peak of the last 28 days was expected to
help, but gained only 0.1 on 69 meters and was dropped.

A plan that crosses the end of the billing month has one planned peak for each month, and the second starts from the base load.
With a single peak, a depot moved 600 kWh into the new month to save 1 EUR/MWh, and paid 1,560 EUR instead of 61. The time after the
outlook is cut at the month's end too; without that cut, a job due in 12 days lost the room that this month still had.
Forbidding any deferral into the next month (considered) fails when the deadline needs it.

## Jobs beyond the outlook, and jobs that cannot finish

A job was ignored until its deadline was within 24 hours, when 270 MWh at 10 MW no longer fitted.
Giving each such job a pro-rata share of today (considered) fails when a later job needs the whole
cap. The time after the outlook is now cut at every release and deadline, which keeps the constraints
exact, and each part gets eight of today's prices. With one mean price for it (considered), a job
would fill every hour of today that is below the mean.

A job that did not fit was rejected, and late jobs ran by a least-slack heuristic that ignored
prices. Both now use one program that finds the most energy for each job in order of priority. The
normal planner then places that energy.

Admission uses that program too. Bisecting the new jobs took 117 s for 200 vehicles of which 77 did
not fit, at every decision. Four passes of the program take about a second. A job behind more than three
that conflict with others may then miss its admission, but it still runs.
