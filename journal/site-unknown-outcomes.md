# A call of `apply_command` without a confirmation

## The problem

The accounts knew two states, applied and not applied. A call that fails with another code than 199, or whose daemon is killed, has a third.
It [drained a battery](bugs/sites/failing-confirmation-drains-battery.md), and [credited a stopped job](bugs/sites/kill-during-apply-credits-old-setpoints.md).

## Options

| Option | Outcome |
| --- | --- |
| Store every attempt since the last success (considered) | It grows with each revision while the equipment fails |
| **Store the lowest and highest power of those attempts and the last success** | Two lists that cover at most three intervals. They also hold if only some chargers follow |
| Plan a failing bank within its bounds for both outcomes (considered) | Each plan is safe alone, but a bank may switch between two of them. The uncertainty also grows until no range is left |
| **Keep a failing bank idle, and narrow its bounds afterwards** | One failure costs at most the energy of two intervals of range, until a measurement |

A job is credited the lowest power. So is the peak of a demand charge: the planner never exceeds the recorded peak for free, so too low a value is the safe one.
A bank is credited the confirmed setpoints, and has an error in each direction.

## Calls that take time

At first, a call that succeeded at its first try added no error, and the planner made a failing bank idle. Both let a bank leave its bounds:
[after a slow confirmation](bugs/sites/slow-confirmation-drains-battery.md), and [whenever the revision did not come](bugs/sites/failure-after-199-keeps-battery-running.md).

| Option | Outcome |
| --- | --- |
| Request a revision after each kind of outcome (considered) | The call before that revision is still unsafe, and the revision's own call can fail |
| **Restrict the setpoints before each call** (`site/bank_bounds.py`) | Safe for a change at any time, and needs no planner. It lowers a power only if the old setpoints could use energy that the new ones count on |
| Count the errors only of calls over a second (considered) | Calls of 1 to 5 s would shrink the range with each revision |
| **Count the errors of every call, and keep the old power for its expected duration** | A call of that duration adds no error. A revision takes effect 1 to 2 s later, or after twice the longest recent call |

## What remains

Energy is counted in whole seconds, so a change of power that cannot be delayed can be off by up to a second of that change.
A bank that never reports its energy loses range with each call that is longer than expected.
If a measurement shows that the running setpoints pass a bound, no other power in that direction is safe for every time of the change. The bank then gets 0 kW for one call, and a revision resumes it.

## A wrong first version

An attempt settles the time before it. That hid from the next success that the earlier calls had failed, so no revision made up for them. Two existing tests showed it.
