# Privacy review

Can aggregators and the other members learn more about one operator's update than (3, 1e-7) for each site allows?
A model that did not write the privacy code tried for half an hour. This is not an audit.

**With noise on, no update was recovered, and no measurement of the mechanism exceeded the bound.** The accounting
around it had gaps. Three are fixed. The bound holds for a series name, not for a meter (findings 3 and 4), and in
alliances created by 0.1.0 it does not cover the time spans of series (finding 6).

## Running alliances

14 operator and 3 aggregator processes, started with the CLI: secure parameters, 3 s rounds, `hidden_width = 32`
(21,038 parameters), synthetic meters. One operator had 643 sites and the others none. The observer recovered each
sum from `first_moment` of consecutive training files, and knew the readings of those sites and of 643 others.

| Alliance, 30 published models | Sums with a step | Deviation over the expected noise | Largest correlation with the operator's gradient | Membership AUC (chance: 0.5 ± 0.016) |
| --- | --- | --- | --- | --- |
| New | 8 | 0.999 | 0.031 | 0.534 |
| New, with the other 643 sites | 21 | 0.999 | not measured | 0.488 |
| Created and run by 0.1.0, then upgraded | 24 | 1.000 | 0.025 | 0.526 |

- No coordinate lacked noise: the smallest root mean square over the rounds was like that of a Gaussian control.
  Before the upgrade, 9% to 17% of the sum was zero in the first two price layers.
- The upgraded alliance kept its unit and its spent rounds. Models that 0.1.0 published remain as readable as before.
- The saturation count was always 0. It is computed after the noise is added.
- Another member's four kinds of token got 401 or 403 for `/v1/readings`, and 404 for `/metrics` and `/status`.
  `/v1/sites` gave only the model version and counts of connected sites.
- With `unit = "none"` and data at one operator, the round had one contributor and published nothing.

**A wrong lead.** The first 100 members and 100 others gave an AUC of 0.60 in two runs. With membership swapped, the
same sites still scored higher (0.58), so the score reflected those sites and not their membership.

## The mechanism

| Check | Method | Result |
| --- | --- | --- |
| Accounting | A separate FFT composition of 288 rounds at rate 0.06102 and noise 2 | Epsilon 2.9777; the product reports 2.9779 |
| Clipping of gradient and count together | Add one site to a batch: 12 kinds of series (spikes of 9e11, 1e-38, gaps, all missing), 4 scales of weights, widths 8 and 1,120 | L2 change at most 1.000004 |
| Canary site | 2,000 lifetimes with and 2,000 without it, through the product's sampling and noise, with a fixed gradient of the clipping norm. Likelihood ratio on the single update and the unsmoothed count | AUC 0.649 and 0.646 in two runs; an ideal mechanism gave 0.638. Epsilon at least 0.52 (95%); ideal 0.51 |
| The canary test can fail | The same test on a simulated mechanism with noise 0.5 | AUC 0.993, epsilon at least 4.1 |
| Disks | 60 crashes of one simulated operator, which restarted from its current, an old or an empty disk, some with a slow clock | No site exceeded its rounds, and no round had two updates |
| Reused noise | All pairs of updates within each of those 6 runs; 137 updates of 1,601 values | Largest correlation 0.079, as by chance |

## Findings

Findings 1 to 3 ran in the round simulator, with a budget of 2 rounds. Each fix was checked by repeating the experiment.

| | Finding | Evidence | Status |
| --- | --- | --- | --- |
| 1 | Deleting `ledger.json` or restoring an old one under a running operator refunded its sites | 4 eligible rounds | Fixed: the ledger is checked in every round |
| 2 | Restoring all operators together refunded sites, although the aggregators had a later copy | 4 eligible rounds | Fixed: every start fetches the copy. It remains, documented, if the aggregators are also restored or dishonest. By counting, 4 dishonest operators and one more restored peer then suffice |
| 3 | A meter imported under one name trains again when its site forwards as `site-NUMBER`: after a wiped disk, after `data remove`, or with later readings only | 4 eligible rounds in each case. Two budgets are epsilon 4.26 | Fixed after the review, and checked again: such a series trains only after `cerise data confirm`. An import after the forwarding, and a wiped disk in an upgraded alliance, remain |
| 4 | An operator that joins again under a new name has an empty ledger | By reading | **Open.** The error message and the docs say to copy the ledger |
| 5 | A custom trainer that raised on one site made the operator miss exactly the rounds that sampled it | No update for that sample | Fixed: the unit is skipped and noise is sent |
| 6 | In alliances of 0.1.0, one site that arrives a day early spends all later sites' backlog rounds, which the activity shows | 0 eligible blocks instead of 4,214; 0 sites instead of 643 | **Open**, documented |
| 7 | The activity reveals how many of an operator's sites train | Simulated over 288 rounds: 639 ± 9 for 643, and 99 ± 8 for 100 | Within the bound; documented |
| 8 | The refusal of a copied meter tells a site whether its own operator stores given readings | Two exact days, or a copy with 0.1% error: 20 of 20 stored meters, 0 of 20 others. None with 2% error | **Open**, documented. Other members cannot use it |
| 9 | With `unit = "none"` the sum does not hide its parts | With one window per operator, non-negative least squares found 13 of 14 among 200 | No bound is claimed; documented |

A fix for finding 3 was proposed and not built: after a lost store or a removal, count an unknown name with earlier
readings as spent. It would not cover a site that forwards only later readings.

Training on 39 sampled sites took 0.5 to 0.6 s on one shared core, well within the wait of 5 s. On 390, as for an
operator with 6,400 sites, it took 3.5 to 6.1 s, so that operator's upload time can depend on its sample.

## Not examined

The cryptography, network timing, real meters, running alliances with 3M parameters, and the sums of rounds without
a step, which aggregators see but the training files do not show. The canary test covers those sums in principle,
because it sees every single update. The fixed size of the encrypted ledger was checked by reading.
