# Retiring the block unit

## Problem
With `unit = "block"`, rounds were postponed only while no site had readings, so one site spent the others' rounds,
which showed in the operator's count. The unit also barely protected a site, whose year had 45 budgets, and it needed a
second implementation of eligibility, budgets and the trainer. `budget_start = "backlog"` had the same coupling.

## Options

| Option | Outcome |
| --- | --- |
| An exemption for each site (considered) | The ledger's encrypted copy has a fixed size, and the site stays unprotected |
| Change `[privacy]` in a manifest revision (considered) | Nodes refuse that change, which is what protects an operator without a ledger |
| Convert at the upgrade (considered) | An operator can go back, and 0.4.0 would train blocks that had trained by site |
| **Each operator converts its ledger in its first round under cluster version 6** | Built. Until then it sends noise and leaves the ledger as it is |

The ledger and its encrypted copy hold the round of the conversion, and a site trains only on later readings. If every
copy is lost, the conversion is repeated later, which costs time and no privacy. Converted sites get the first-year
schedule, since a lifetime budget would end the alliance's training after a day.

A backlog alliance needs no activation. A site with readings from before the alliance's start gets the first round
that 0.4.0 would have charged, so both releases end its rounds together. After a lost disk the exempt rounds are
unknown, and count as spent. Unlike in 0.4.0, the rounds are no longer postponed while the operator has no such site.

## What remains
A converted alliance's sites still show the model only their last week. They cannot tell whether the model has
trained on 28 days yet, and a block never held more than a week. That loss was not measured.

## Details for maintainers

**What an alliance with these settings does.** A new alliance cannot set `unit = "block"` or `budget_start = "backlog"`. One whose topology has them keeps those lines, and trains by site:

| Setting | Effect |
| --- | --- |
| `unit = "block"` | Readings from before `cerise member activate` never train again, so each 8-day block keeps its epsilon. A site starts the usual schedule once it has 30 days of later readings. Its forecasts still read only the last week |
| `budget_start = "backlog"` | A lifetime budget. Sites with readings from before `cerise init` spend it in the backlog rounds, and others from their own start |

`policy budget` reports the configured epsilon for blocks, and no `site_epsilon_spent`. `import_delay_hours` has no effect.
