# A revocation rewrote past setpoints

## The problem

`setpoints.json` was computed from the decided power and the shifts that the site held at that moment. After a curtailment in the middle of an interval, all of that
interval, and the one before it, read as run at home. A replacement or a restart did the same.

## Options

| Option | Flaw |
| --- | --- |
| Omit the past (considered) | Equipment whose clock is a few seconds behind has no setpoint, and stops |
| Split at the present (considered) | That equipment keeps running remote load after the site has acknowledged the revocation, which can overload the line |
| **Split 10 s before the earliest of the site's three clocks** | Those 10 s read as run at home |

The state keeps the remote loads of the last setpoints that the equipment was given, and the past is built from them. It records instructions, so it does not show how long a call took.

## A lowered power cap

The first decision after a restart kept the running interval at its old power. Withdrawing that interval passed the test in four lines (the initial plan's figure), but left its rest without
a setpoint. The decision now plans the rest first, and repeats the admissions, which had counted on the old power. No setpoint above the cap is given to the equipment, even a past one.

## Details for maintainers

**Deciding earlier for slow equipment.** It decides 60 s earlier if a job could not make up for a slow `apply_command`.
If a recent call of `apply_command` took over 5 s, it
decides earlier by twice that duration, and a new job must fit after that delay. A changed input then takes effect after that delay too, unless it withdraws a job,
the present setpoints exceed a job's new limits, or an admitted job could not finish. `--once` decides the next interval, also if that is already decided.
