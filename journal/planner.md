# Planner: constraints that no forecast can break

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
0.3 ms against about 5 ms for the smallest linear program (the hourly battery), and works on
thousands of site-days at once, which the evaluation needs. Both are compared with exhaustive search.

Two cases needed care:

- With forecasts of 1e6 beside prices of 1, the program is badly scaled. The feasible loads form a
  polymatroid, so the optimum depends only on the order of the costs, and the solver gets ranks.
- At negative prices a battery's program charges and discharges at once to waste energy. Binary
  variables would forbid it (considered). The planner keeps the net power and cuts it when the bank
  is full, which is always feasible and may forgo a little income.
