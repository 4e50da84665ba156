# A site's time from two of three clocks

## The problem

A site with a wrong clock credited energy for times that never ran, lost its setpoints after a correction, or refused two fresh models. Eight tests showed that.
Each had been given up, because the site's clock and its operator's cannot show which of them is wrong. But the daemon already read a third, its region's log time.

## Options

| Option | Result |
| --- | --- |
| Follow the operator | Tried earlier. [One fast operator clock stopped its sites' load](bugs/sites/fast-operator-clock-stops-load.md) |
| Follow the wall clock, and ignore a step that the operator contradicts | The previous rule. A clock that is wrong from the start stays wrong |
| Follow log time (considered) | One source again, and a region that is `unknown` or `ahead` gives none |
| The median of three (considered) | With two readings it is one of them, and it moves with each reading's delay |
| **The offset on which two agree within 10 s, or else the last one** | The true time in all 3,375 sequences of three faults with one wrong clock (`tests/site/test_clock.py`) |

Offsets count from the boot clock. A wrong operator and region together now outvote a correct site. Equipment on a wrong machine clock must use the `time` in
`setpoints.json`, which is written again after each step of that clock. Such a site still runs no remote load.

## What the plain rule missed

- **"With no other source, follow the wall clock"** would undo a correction two minutes into any network outage. The site follows only a step that no source has been compared with.
- **A wall clock exactly 10 s off** would be outvoted and adopted in turn, and each step restarts the accounts. Once outvoted, it must come within 5 s.
- **A restart with a fast clock** must not treat the first correction as a step, which credits the stored setpoints up to the wrong time. The daemon waits up to 2 s
  for both sources before it applies anything.
- **After a power failure the network returns later than that.** In 7 of 8 random runs with such restarts, an admitted job got between 14% and 111% of its energy.
  The wrong clock had settled the stored setpoints, and had admitted a refused job, which then took an admitted one's capacity. When two sources first agree, the site
  now settles those setpoints until the actual time of its start, and restores the previous process's admissions before it tests the other jobs.
  Testing those again too refused a job without slack, through rounding. A longer wait was only considered:
  it delays every site without a network, and any limit can be exceeded. A second restart before the first agreement lost this correction, [until it was stored](bugs/sites/second-restart-keeps-wrong-credit.md).
- **A step of the wall clock waits for one read of log time,** or a site without training would follow it before the region can object.
- **Two rules for two clocks stay:** deciding earlier for an operator that is ahead, and keeping setpoints for a wall clock that is behind. The initial plan deleted
  them, but a depot never needed a gateway before, so its network may not reach one.

A site without shifts opens a connection for each read and closes it. While clocks disagree, it reads every 15 to 60 s.
With 1,500 simulated sites in one process, the first 25 s had about 5,000 decisions instead of 6,700 to 6,900 (two alternating runs each, on a loaded machine). That window exaggerates it,
since 14 s of it pass before the first step has ended. In two more alternating runs, the first decision came after 7.0 and 7.8 s of CPU instead of 5.1 s, and
4,500 decisions took 23.8 and 25.3 s instead of 21.6 and 22.1 s. The start now reads log time for each site. In a profile of 600 later decisions,
[the flow](job-admission.md) added 6% and the [past setpoints](site-past-setpoints.md) 3%.

On real processes, a depot started 2 hours slow, and its clock then stepped three times. Its time stayed within 0.01 s, and a job of 8 kWh got 7.9.

## Model freshness

The initial plan remembers only agreed times. With two clocks that is [the failed attempt](bugs/sites/fast-clock-costs-two-models.md) that uses a model 24 rounds old. So the
site remembers each source's highest time, as before, and forgets it when the other two agree. An agreed time is remembered separately, in case all three are set back.

A first version dropped the operator's last time at each new model, unless it was under two minutes old. The random fault test found stale models in 2 of its 30 seeds.

The region's time also bounds the round in which the site started. If its first reading comes after the operator's confirmation, the confirmation is checked again.
If the site's and the operator's clocks are both slow and no gateway answers, only [the operator's attested bound](bugs/sites/slow-clocks-confirm-lower-version.md) keeps the order.

**A model of a future round** was selected as current: version 388 in round 100. Comparing it with the current round did not help, because an operator
announces the round of its latest model if that is higher. The bound is the latest clock's round plus 1. Such a model is not downloaded. If it is already stored,
it is not used, but remains the lowest version that the site accepts.

## Details for maintainers

**When clocks disagree.** The daemon reads log time at its start and while clocks disagree, so let every site reach its region's gateways.

| Situation | The daemon |
| --- | --- |
| No two clocks agree | Keeps counting from its last time, and decides earlier while the operator's clock is up to 5 minutes ahead |
| Neither the operator nor the region has answered since the machine's clock stepped, nor for 2 minutes | Follows the machine's clock |
| The machine's clock is over 20 s from log time | Logs `clock_differs_from_region`, runs all load at home and cancels its shifts |

Without training there is no operator's clock, and a region whose time is `unknown` or `ahead` gives none.
