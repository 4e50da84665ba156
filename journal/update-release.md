# What an operator releases, and who sets the step

## Problem
In 0.1.0 the price half of an update had no noise, and an operator without prices sent zeros. Two
published models give the exact sum, so a lone operator's gradient could be read directly, and sparse
regression over the public windows separated all 14. `tests/learning/test_update.py` repeats both
recoveries on the old kind of update and on the new one. The step weight was an ordinary coordinate
without noise, so one operator could also set or cancel everybody's step.

## One mechanism
A sampled unit now adds 0.954 of clipped gradient and 0.3 of count: norm 1, under one Gaussian. The
accounting is unchanged, so an upgraded alliance keeps its spent budget. It costs 4.6% of the signal.

| Option for the count | Outcome |
| --- | --- |
| Inside the ciphertext (considered) | Cannot be limited for each operator |
| Released once when a group of sites starts (considered) | By calculation detects 35 sites instead of 380, but needs its own budget, which blocks in mid-life have already spent |
| Median of the operators (considered) | A late operator would spend its budget on steps of zero |
| **In each header, smoothed and limited** | Built. It shows roughly how many sites an operator trains on |

In the step rule's simulated month, the 29 days after training add 4.2 full steps to more than 275,
nearly all while the average decays. I had guessed 2.

A mean alone still gives one operator a fourteenth of a step for ever, against nobody, once the
others' sites have retired. The model therefore holds an allowance for such steps: 288 when untrained,
falling to 0.5 as several operators train it. The cost is that an honest latecomer barely moves a
trained model.

Holders check the sum's norm for each network. By calculation one operator has 1.1 honest norms of
room in the trunk, and about 0.2 in the head. That is still as much as all honest gradients together,
so an operator that stays within it can degrade the model while others train. Scoring each candidate
on public loads was considered. Poisoned momentum would then fail honest rounds too, so it was not built.
The sites' blend limits the damage.

## A budget that starts with the site
A first round for each site needs state that no disk can roll back. The endorsement is the receipt:
headers carry the ledger's signed round, and restart attestations return it, so no new exchange between
operators was needed.

| Option | Outcome |
| --- | --- |
| Store the ledger only when it changes (considered) | The write would reveal a new site |
| A Bloom filter (considered) | One site's eligibility would depend on other sites |
| Train in the round of the entry (considered) | Aggregators could hold that round back until the disk is lost, then have it endorsed |
| A new budget each year (considered) | A year across the boundary has two budgets. Without it, only new sites train after the first day |
| **Every round, 164 kB, training from the next round** | Built |

## Finding a faulty operator
Plain halving, with at most four left out, can fail five times in a row: 14, 10, 6, 2 and 1 suspects.
With two faulty operators it published 5 of 200 rounds in one case. The search now leaves out four until a
round publishes, and then admits half of the remaining suspects at a time. Every single operator is named
by the sixth round, and every pair lets over 150 of 200 rounds publish, not counting the holders' backoff.

The simulator found that an unreachable aggregator counted as tried, so a few that altered sums made
honest operators suspects. A holder now reports a failure only if most aggregators return the same sum.

## Review
A review by another model confirmed the mechanism: sensitivity at most 1.000004 in 96 extreme cases, epsilon 2.978 by
another accountant, and a canary's AUC of 0.649 where the bound predicts 0.638. It found three faults,
now fixed: a ledger replaced under a running operator, all operators restored together, and a trainer
that raises on one site, whose missing updates showed when it was sampled. One meter under two names
still has two budgets.

## Training that outlasts the wait
Superseded by [sample-independent training](sample-independent-training.md). The 640 ms below were for 39 sampled sites, not 643.

The upload is delayed to a multiple of 30 s, so training that takes longer shows its duration in such steps. The largest
sample of an operator's 16,384 sites, about 643, trains in 640 ms, so this takes a machine that is 47 times slower, or a custom trainer.
It was left, and each option was only considered:

| Option | Why not |
| --- | --- |
| Upload nothing after an overrun | The absence shows the same overrun, and a slow operator would never contribute |
| Upload only noise | One more site could then remove every other site's gradient, which breaks the sensitivity bound |
| Always compute 643 gradients | It removes the leak, but every operator would pay the largest one's time in every round, and a slow one would miss them all |

## Removed sites
`cerise policy budget` listed only stored meters, so removing a site lowered the reported epsilon. It now also lists the ledger's other
sites as `removed`. The ledger has no time of removal, so their figure is the upper bound of a site that stayed.

## Details for maintainers

**A contribution without a gradient.** A contribution's `activity` is multiplied by 2^-60 if it has no gradient, which every release
counts as no sites. Its `sample_count` has the round's noised count and the expected one. Key holders check both fields of a manifest.

**The rules of the gradient quorum.**

1. An operator adds its gradient only if 10 operators were active in the previous round of the same phase, and most counts did not fall. Otherwise it sends
   noise and its count, logs a warning, and sets `cerise_gradient_withheld`. The round publishes the model unchanged.
2. Key holders decrypt a sum only if it has no gradient, or those of at least 6 operators that are at least half as active. Four of the
   10 can therefore stop, but aggregators cannot choose a sum that exposes one. A refused round aborts, which can also happen once in each phase after most
   operators have restarted.
3. Key holders also refuse a sum if that round's own noised counts show that nearly all operators had no gradient, as when their
   phase ends. Gradients are then withheld until the counts recover.

An operator also withholds its gradient after a timeout, in its first round after a start, and if it missed the previous published round of the
phase. Its header declares that, so rule 2 counts these operators exactly.
