# A bound on the decryption of a single gradient

## Problem
The gradient quorum had been patched twice. It still judged a sum by smoothed activities, and by counts that it compared with a prediction from those activities.
So its error depended on the history, and independent testers (models) found three histories that decrypted one operator's gradient alone:
[meters with gaps](bugs/rounds/gappy-meters-expose-gradient.md), [a lasting stop](bugs/rounds/stale-activity-exposes-gradient.md) and
[many empty operators](bugs/rounds/empty-operators-fill-gradient-quorum.md). The aim was at most 1 such sum in 10,000 after any history, with no more epsilon.

## The rule
A noised count, in standard deviations of its noise, scores one for each of 0.75, 1.25, 1.75 and 2.25 that it exceeds. Let N be the number of the key's members, and
T(N) be 4 plus the least total that N − 1 standard Gaussians reach with a probability of at most 5e-5. A holder decrypts a sum with any declared gradient only if the scores of the updates
that are not declared as withheld add up to T(N). Otherwise it certifies the parent model, and the round publishes that without a decryption.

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

**Withholding** is no longer needed for the bound. It stays, with the same score on the previous round, because it about squares the rate in a lasting stop. A site is eligible in 1,282 rounds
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

**Aborting a failed round (considered).** That needs no change of the round log. But an alliance near the limit would abort about a quarter of its rounds, and sites would fall back to their local policy.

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

| Operators | 0.5.0 | Its aborted rounds | Now, with none aborted |
| --- | --- | --- | --- |
| 14 of 643 | 99.98% | 0 | 99.98% |
| 10 of 643 | 99.94% | 0 | 99.76% |
| 10 of 643, and 22 empty | 99.9% | 0 | 63% |
| 32 of 281 | 99.4% | 0.14% | 94% |
| 14 of 300 | 96% | 1.1% | 29% |
| 10 of 200 | 52% | 1.8% | 0.05% |
| 4,000, 2,000, 1,000, 500, 300 and 9 of 134 | 86% | 0 | 24% |

Their sites' rounds are still charged. The pinball loss on unseen real meters after one day, over the rule's (`benchmarks/policy_schedule.py --days 1`, with `OPERATOR_COUNT` changed for 10):

| Operators of 643 sites | 0.5.0, seeds 0 to 2 | Now |
| --- | --- | --- |
| 14 | 0.7039, 0.6877, 0.7121 | 0.7036, 0.6877, 0.7120 |
| 10 | 0.7081, 0.6959, 0.7164 | 0.7100, 0.6957, 0.7165 |
