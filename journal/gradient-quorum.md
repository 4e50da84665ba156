# A bound on the decryption of a single gradient

## Problem
The gradient quorum had been patched twice. It still judged a sum by smoothed activities, and by counts that it compared with a prediction from those activities.
So its error depended on the history, and independent testers (models) found three histories that decrypted one operator's gradient alone:
[meters with gaps](bugs/rounds/gappy-meters-expose-gradient.md), [a lasting stop](bugs/rounds/stale-activity-exposes-gradient.md) and
[many empty operators](bugs/rounds/empty-operators-fill-gradient-quorum.md). The aim was at most 1 such sum in 10,000 after any history, with no more epsilon.

## The rule
A noised count, in standard deviations of its noise, scores one for each of 0.75, 1.25, 1.75 and 2.25 that it exceeds. Let N be the number of the key's members, and
T(N) be 4 plus the least total that N − 1 standard Gaussians reach with a probability of at most 5e-5. A holder decrypts a sum with any declared gradient only if the scores of the updates
that are not declared as withheld add up to T(N). Otherwise it does not endorse the manifest, and the round aborts.

## The argument
Fix a round and everything before it, and fix each operator's sample. Suppose that at most one operator's sample gives a nonzero gradient.

1. **No gradient, no count.** The default trainer draws only windows with a positive weight, and counts a site only if it has such a window. A custom trainer's site counts
   only if its result is not zero. So the other N − 1 operators count 0 before the noise.
2. **The noise is fresh.** It is drawn after the sample, and the signing record allows one update for each round. So their counts are independent standard Gaussians.
3. **The choice of the manifest does not help.** Aggregators read the counts before they choose. But no score is negative, and T depends on N and not on the manifest,
   so no manifest scores more than all members together. The one operator adds at most 4, whatever its size.
4. Hence some manifest passes with a probability of at most 5e-5. Cutting a count to [−5, 5] changes no score.
5. **A sum that fails stays closed.** Every honest holder computes the same result from the signed headers, and releases no share. The four that may deviate are too few.
   A holder takes the higher of the round's version and its own manifest's, so aggregators cannot select the old rule.

No step uses an activity, a stored file, a phase or a previous round. The rule reads values that were already released, and a site still adds at most 0.3 to the count, so epsilon is unchanged.

**Assumptions.** Members report their true counts. A window with a weight has a nonzero gradient, which fails only if the model's own values overflow float32.
The bound is about zero and nonzero gradients: many sites of one operator still outweigh a few of each other one.

[Withholding](#withholding) is not needed for the bound. It keeps aborts rare, and at least squares the rate in a lasting stop. A site is eligible in 1,282 rounds
of its first year, so 5e-5 for each would be too much for an operator that is alone all year. The test of falling activities is gone from version 7.

## Options
The share of sums that pass in one round, when no operator withholds (`experiments/gradient_quorum_options.py`, 1,000,000 samples each). The first rows' operators have 5,000 sites.

| Operators | Sum of the counts without the largest | The same, if aggregators choose the manifest | Six counts above one threshold | **Scores** |
| --- | --- | --- | --- | --- |
| 1 of 14 has a gradient | 0.011% | 0.54% | 0.005% | 0.004% |
| 2 of 14 | 0.75% | 20% | 0.06% | 0.06% |
| 3 of 14 | 15% | 88% | 0.57% | 0.65% |
| 5 of 14 | 99% | 100% | 27% | 30% |
| 1 of 32 | 0.010% | 36% | 0.005% | 0.003% |
| 5 of 32 | 45% | 100% | 30% | 4.0% |
| 10 of 643 sites | 99.99% | | 99.28% | 99.90% |
| 14 of 300 | 72% | | 31% | 55% |
| 32 of 281 | 99.7% | | 58% | 97% |
| 10 of 643, and 22 empty | 72% | | 89% | 79% |

The sum without the largest count was the initial plan. Its threshold follows the number of contributors, so aggregators beat it by leaving out the negative counts, and a few large operators pass it.
Of eight sets of score thresholds, calculated exactly, (0.5, 1, 1.5, 2) passed five of 14 in 13% of rounds instead of 30%. But it failed 1.7% of the rounds in which 10 of 14 operators of 643 sites are present, instead of 0.7%.

**A sparse-vector declaration (only calculated).** Each operator would declare whether it has enough usable sites, and pay epsilon when the answer changes. With five changes, for the phases alone:

| Operators | Epsilon of each change | First-year epsilon | Or, at epsilon 3, the sampling rate |
| --- | --- | --- | --- |
| 14 of 643 | 0.075 | 3.11 | 96% |
| 14 of 300 | 0.160 | 3.44 | 85% |
| 10 of 200 | 0.231 | 3.79 | 72% |

It would let small alliances learn. But every alliance would pay, intermittent faults would use up the changes, a restored disk would spend them again, and each round would read every site's readings.

## Withholding
**The first design, which was dropped.** Operators withheld only after a round that missed the score. An alliance near the limit then misses it with gradients in a quarter of its rounds,
so holders certified the parent model of such a round, and the log published it without a decryption. No round aborted. But that [broke the promise](bugs/rounds/model-published-without-decryption.md)
that a round publishes only what it decrypted. So a refused sum aborts, and withholding has to make that rare: at most the 1.8% of release 0.5.0, at every size.

**The rule.** Counts are released in withheld rounds too, so every manifest shows what its sum would score. For each kind of round, an operator averages the score above T(N), and the sum of s(4 − s)
over the operators' scores s, which is about proportional to the total's variance. The *margin* is the first over the root of the second.

- An operator whose margin is below 2.4 reports an activity of at most 0.1, as under version 6.
- All operators add gradients only if the previous manifest of the kind had the score and 10 activities above 0.1, and was not refused. So those with different histories still decide alike.
- One that missed the previous manifest [gets it from the log](bugs/rounds/alternating-pauses-abort-rounds.md), even if that round aborted, and withholds without it. So a refused sum is followed by a sum of noise, unless the kind of round changes.

**Options** (`experiments/gradient_withholding_options.py`: 47 alliances of 10 to 32 operators, each 200 times for 3,000 rounds). The first row is the first design's rule. The aborts are those of the worst alliance.
The last four columns are for 10 operators of 643 sites, and for 14 of which four are absent. With all 14 present, every rule with a window learns in 99.91% of rounds, and in 7.39 of the first ten.

- *Variance*: the estimate above. Without it, the margin is over the root of N. *Hysteresis*: gradients continue until a miss. *Penalty*: an abort raises the required margin for 100 rounds.
- *Reported*: through the activity, one round later. *Prior* p: the variance of n rounds is multiplied by n / (n + p).
- *Reset by activity*: a miss with fewer than 10 active operators ends the history. Otherwise two consecutive misses do.

| Margin | Window | Additions | Aborted | In the first 288 rounds | 10 learn | 10 of 14 learn | 10, of the first ten rounds | 10 of 14, of those |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | 1 |  | 24.69% | 24.52% | 99.68% | 98.48% | 6.53 | 6.48 |
| 2 | 1 |  | 5.91% | 6.03% | 93.76% | 70.36% | 6.17 | 4.70 |
| 3 | 1 |  | 2.22% | 2.20% | 79.06% | 25.95% | 5.19 | 1.93 |
| 2.0 | 32 |  | 5.41% | 5.27% | 99.68% | 98.43% | 6.53 | 5.93 |
| 2.4 | 32 |  | 3.10% | 2.97% | 99.68% | 65.85% | 6.52 | 3.88 |
| 2.8 | 32 |  | 1.63% | 1.57% | 99.68% | 0.12% | 6.49 | 1.23 |
| 2.0 | 32 | hysteresis | 5.65% | 5.52% | 99.68% | 98.46% | 6.53 | 6.14 |
| 2.4 | 32 | hysteresis | 3.32% | 3.20% | 99.68% | 90.78% | 6.52 | 4.58 |
| 2.8 | 32 | hysteresis | 1.82% | 1.78% | 99.68% | 3.25% | 6.50 | 2.17 |
| 1.6 | 32 | hysteresis, penalty 0.2 | 1.22% | 2.69% | 99.68% | 97.18% | 6.53 | 6.46 |
| 2.0 | 32 | hysteresis, penalty 0.1 | 1.35% | 2.90% | 99.68% | 97.01% | 6.53 | 6.14 |
| 2.4 | 32 | variance | 1.34% | 1.33% | 99.68% | 98.39% | 6.49 | 5.71 |
| 2.6 | 32 | variance | 0.82% | 0.77% | 99.68% | 97.53% | 6.49 | 5.14 |
| 2.8 | 32 | variance | 0.65% | 0.63% | 99.68% | 90.33% | 6.39 | 4.42 |
| 3.0 | 32 | variance | 0.47% | 0.45% | 99.67% | 66.78% | 6.22 | 3.73 |
| 2.4 | 32 | variance, hysteresis | 1.53% | 1.51% | 99.68% | 98.44% | 6.50 | 5.93 |
| 2.6 | 32 | variance, hysteresis | 1.22% | 1.22% | 99.68% | 98.30% | 6.50 | 5.50 |
| 2.8 | 32 | variance, hysteresis | 0.79% | 0.78% | 99.68% | 97.01% | 6.44 | 4.94 |
| 3.0 | 32 | variance, hysteresis | 0.67% | 0.65% | 99.68% | 91.57% | 6.30 | 4.38 |
| 2.6 | 16 | variance, hysteresis | 1.33% | 1.32% | 99.68% | 97.85% | 6.50 | 5.50 |
| 2.6 | 64 | variance, hysteresis | 1.10% | 1.14% | 99.68% | 98.40% | 6.50 | 5.50 |
| 2.8 | 16 | variance, hysteresis | 1.04% | 1.06% | 99.68% | 96.24% | 6.44 | 4.94 |
| 2.8 | 64 | variance, hysteresis | 0.79% | 0.76% | 99.68% | 97.86% | 6.44 | 4.94 |
| 2.4 | 32 | variance, hysteresis, penalty 0.1 | 1.03% | 1.28% | 99.68% | 97.99% | 6.50 | 5.93 |
| 2.6 | 32 | variance, hysteresis, penalty 0.1 | 0.88% | 1.01% | 99.68% | 96.55% | 6.50 | 5.50 |
| 2.4 | 32 | variance, reported | 1.34% | 1.33% | 99.68% | 98.37% | 6.43 | 5.53 |
| 2.4 | 32 | variance, reported, prior 2 | 1.47% | 1.47% | 99.68% | 98.44% | 6.52 | 6.18 |
| 2.5 | 64 | variance, reported | 1.15% | 1.16% | 99.68% | 98.36% | 6.42 | 5.24 |
| 2.5 | 64 | variance, reported, prior 2 | 1.30% | 1.30% | 99.68% | 98.42% | 6.51 | 6.09 |
| 2.6 | 64 | variance, reported | 0.89% | 0.79% | 99.68% | 98.27% | 6.42 | 4.98 |
| 2.6 | 64 | variance, reported, prior 2 | 0.94% | 0.96% | 99.68% | 98.38% | 6.51 | 5.95 |
| 2.7 | 64 | variance, reported | 0.79% | 0.77% | 99.68% | 97.84% | 6.36 | 4.63 |
| 2.7 | 64 | variance, reported, prior 2 | 0.80% | 0.78% | 99.68% | 98.19% | 6.51 | 5.81 |
| 2.6 | 64 | variance, reported, prior 2, window 16 after a miss | 0.88% | 0.89% | 99.68% | 97.93% | 6.51 | 5.95 |
| 2.6 | 64 | variance, reported, prior 2, window 8 after a miss | 0.86% | 0.89% | 99.68% | 96.98% | 6.51 | 5.95 |
| 2.5 | 64 | variance, reported, prior 2, window 32 after a miss, reset by activity | 1.20% | 1.24% | 99.68% | 98.43% | 6.51 | 6.09 |
| 2.5 | 64 | variance, reported, prior 2, window 16 after a miss, reset by activity | 1.15% | 1.18% | 99.68% | 98.30% | 6.51 | 6.09 |
| 2.6 | 64 | variance, reported, prior 2, window 32 after a miss, reset by activity | 0.91% | 0.90% | 99.68% | 98.34% | 6.50 | 5.96 |
| 2.6 | 64 | variance, reported, prior 2, window 16 after a miss, reset by activity | 0.88% | 0.88% | 99.68% | 97.94% | 6.50 | 5.96 |
| 2.6 | 64 | variance, reported, prior 4, window 32 after a miss, reset by activity | 1.00% | 1.09% | 99.68% | 98.42% | 6.51 | 6.28 |
| 2.6 | 64 | variance, reported, prior 4, window 16 after a miss, reset by activity | 1.02% | 1.09% | 99.68% | 98.25% | 6.51 | 6.28 |
| 2.4 | 32 | variance, reported, prior 4, reset by activity, a miss weighs 1/16 | 1.21% | 1.32% | 99.68% | 98.33% | 6.52 | 6.40 |
| 2.4 | 32 | variance, reported, prior 4, reset by activity, a miss weighs 1/8 | 0.96% | 1.12% | 99.68% | 96.85% | 6.52 | 6.40 |
| **2.4** | **64** | **variance, reported, prior 4, reset by activity, a miss weighs 1/16** | **0.99%** | **1.20%** | **99.68%** | **98.31%** | **6.52** | **6.40** |
| 2.4 | 64 | variance, reported, prior 4, reset by activity, a miss weighs 1/8 | 0.80% | 0.87% | 99.68% | 94.49% | 6.52 | 6.40 |
| 2.5 | 32 | variance, reported, prior 4, reset by activity, a miss weighs 1/16 | 0.93% | 1.08% | 99.68% | 97.94% | 6.51 | 6.33 |
| 2.5 | 32 | variance, reported, prior 4, reset by activity, a miss weighs 1/8 | 0.80% | 0.90% | 99.68% | 95.17% | 6.51 | 6.33 |
| 2.5 | 64 | variance, reported, prior 4, reset by activity, a miss weighs 1/16 | 0.87% | 0.93% | 99.68% | 97.91% | 6.51 | 6.33 |
| 2.5 | 64 | variance, reported, prior 4, reset by activity, a miss weighs 1/8 | 0.70% | 0.73% | 99.68% | 91.37% | 6.51 | 6.33 |

- **The mean alone cannot work.** Ten large operators of 14 miss in 0.7% of rounds, and 14 small ones with the same mean score in about 3%. That 0.7% is also the least that any rule can reach.
- **A reset after two misses** kept small alliances' histories short. With a window of 8 after a miss, 14 operators of 300 sites aborted 0.75% of their rounds, to learn in 0.8%.
- **A shorter window after a miss** was meant to raise the requirement, but the prior then lowered it again.
- **A miss that weighs 1/8** aborts less when operators keep missing rounds: 1.7% at worst, instead of 2.2%. But 10 of 14 then learn in only 94% of rounds.
- **Deciding by one's own history (only considered)** would let operators that missed rounds start or stop alone, and each such round would abort.

**Tests with random stalls.** Three simulations of version 7 use a constant delay for jobs, because they assert which round aborts or is permitted, and a stall that makes an operator miss a seal changes that.
`test_trainers_that_time_out_do_not_form_the_quorum` runs for seven periods: its first timeouts abort a round, which lasts almost two, so six periods give only three of the four sums that it inspects.

## Under version 6
Release 0.5.0 aborts a round whose sum it refuses, and refuses one with fewer than six gradients. So an upgraded operator cannot refuse more sums, or withhold at will, without aborting rounds.
It keeps both old rules, and changes only its own report:

- It counts only usable sites.
- After a manifest with a low score, it reports an activity of at most 0.1. That still counts for this round's decryption, but not for the next round's quorum, which all releases then end together.
- If it was not active in the previous manifest, the quorum does not rest on it, so it withholds.

Single gradients decrypted in ten alliances (`benchmarks/trainer_failures.py faults --rounds 3000`):

| History | Rounds with one gradient | 0.5.0 | Upgraded, version 6 | Version 7 |
| --- | --- | --- | --- | --- |
| A stop in one of 40 rounds | 750 | 24 | 5 | 0 |
| In two of three | 19,998 | 267 | 91 | 0 |
| For 30 rounds | 14,998 | 133 | 2 | 0 |
| Gaps for 30 rounds | 14,998 | 12,523 | 2 | 0 |
| Nine of ten pause beside 22 empty | 750 | 166 | 0 | 0 |
| Changes of phase; restarts | 4,259; 4,279 | 0 | 0 | 0 |

What remains under version 6 is the first round of a stop, and operators of 0.5.0 that count their meters with gaps.
On real processes, 14 operators rolled from 0.5.0 in three steps, once with 643 sites each and once with 200. No round aborted during either roll, and with 643 every observed round learned.

## Cost
Rounds that learn without a fault, of 10,000 simulated ones:

| Operators | 0.5.0 | Its aborted rounds | First design, with none aborted | Now | Its aborted rounds |
| --- | --- | --- | --- | --- | --- |
| 14 of 643 | 99.98% | 0 | 99.98% | 99.98% | 0 |
| 10 of 643 | 99.94% | 0 | 99.76% | 99.76% | 0.11% |
| 10 of 643, and 22 empty | 99.9% | 0 | 63% | 0 | 0.01% |
| 32 of 281 | 99.4% | 0.14% | 94% | 0.18% | 0 |
| 14 of 450 | | | 97% | 67% | 0.99% |
| 14 of 300 | 96% | 1.1% | 29% | 0 | 0 |
| 10 of 200 | 52% | 1.8% | 0.05% | 0 | 0 |
| 4,000, 2,000, 1,000, 500, 300 and 9 of 134 | 86% | 0 | 24% | 0.35% | 0.36% |

With faults (`trainer_failures.py faults`, `absences` and `marginal`), no two consecutive rounds aborted. A stop of most operators' sites, or their simultaneous restart, aborts one round.
The history also delays an alliance that was active but too small and then grows: by calculation, about 30 rounds of each kind for 14 operators of 643 sites, and 55 for 10.

Their sites' rounds are still charged. The pinball loss on unseen real meters after one day, over the rule's (`benchmarks/policy_schedule.py --days 1`, with `OPERATOR_COUNT` changed for 10):

| Operators of 643 sites | 0.5.0, seeds 0 to 2 | First design |
| --- | --- | --- |
| 14 | 0.7039, 0.6877, 0.7121 | 0.7036, 0.6877, 0.7120 |
| 10 | 0.7081, 0.6959, 0.7164 | 0.7100, 0.6957, 0.7165 |
