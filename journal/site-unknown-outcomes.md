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

## What remains

A call that succeeds at its first try adds no error to a bank, although the bank changed its power at an unknown time during it. Otherwise each revision would shrink the range of a bank that
never reports its energy, until it stood idle. Its energy can therefore be off by the call's duration times the change of power.

## A wrong first version

An attempt settles the time before it. That hid from the next success that the earlier calls had failed, so no revision made up for them. Two existing tests showed it.
