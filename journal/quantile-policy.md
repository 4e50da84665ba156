# Quantile forecasts and the blend at the site

## Problem

The first model ([policy-training.md](policy-training.md)) gained 0 to 4 points on the rule, on
mixtures of 78 benchmark profiles that it had also trained on. A site's own eight-coefficient fit did
as well. Half of its parameters forecast prices, and that half leaked each operator's gradient. Its
planner took a forecast as certain, so it filled cheap hours right up to the subscribed power and
overran half of the time.

A PyTorch prototype, whose figures were not repeated here, suggested the design: ten quantiles, a
small network shared by all hours, gradients averaged over a site's windows, and a blend.

## Method

Unless marked as test, figures are single runs on a **validation** span: weeks 31 to 39 of 205 real
meters, after training on weeks 1 to 30 of 410 others. The published scores use weeks 40 to 52, on which
no setting was chosen. A score is the percentage of the perfect-foresight saving, with an overrun
price and known prices. To save time, a round took an eighth of the alliance's 549 sampled sites and
an eighth of its noise, and the trunk was 64 wide.

## What each step gained

| Forecast | Score | Pinball loss, kW |
| --- | --- | --- |
| The rule, taken as certain | 79.74 | 25.8 |
| The rule with the quantiles of its own errors | 86.58 | 15.6 |
| The private model | 89.94 | 11.0 |
| The site's regression, blended with the rule | 89.96 | 11.3 |
| All three blended | 90.19 | 10.8 |
| The same with a ruined model (noise of 0.1 on every weight) | 89.97 | 11.3 |

Two thirds of the gain needs no learning at all. The evaluation therefore gives the rule the same
planner.

## The network

Each change alone, from 32 windows a site, a learning rate of 0.003 and features scaled by 2.5: 89.81.

| Change | Score |
| --- | --- |
| No noise | 90.28 |
| 16 windows; 64 windows | 89.77; 89.84. 32 were kept, because time grows in proportion |
| Learning rate 0.006; 0.01 | 89.86; 89.83 |
| Features scaled by 5; by 1.25 | 89.67; 89.88 |
| A head of 32 units | 89.75 |
| Windows weighted by their size in kW | 89.82 |
| Outer quantiles weighted up | 89.81 |
| Trunk output scaled by 0; by 1 (0.1 otherwise) | 89.81; 89.81 |

From unscaled features and a learning rate of 0.005 (chosen): 89.93.

| Change | Score |
| --- | --- |
| Features centred; centred and partly whitened | 89.94; 89.89 |
| Weight average with decay 0.99; Adam momentum 0.6 | 89.94; 89.92 |
| Head and trunk of 128 units | 89.89 |
| The full trunk of 3 million parameters | 89.92 |
| The same, output scaled by 1 and learning rate doubled | 89.88 |

Wrong guesses: that noisy training is limited by the conditioning of its inputs, and that small
features should be enlarged. Whitening and scaling up both lost.

**The trunk gains nothing** on 410 meters. It is there because the alliance's model is specified at
3 million parameters, and it feeds the head weakly so that it costs nothing either. Whether 9,000
distinct sites would make use of it is not known. `hidden_width = 64` scores the same with a 60th of
the upload.

A privacy block has 8 days, so an alliance with `unit = "block"` trains on one week of context. The
guess was that such a model would cope with 28-day windows. It scored 88.61 on them and 89.60 with the
earlier weeks hidden, so sites hide them under that unit.

## The site's regression

It is the baseline that sharing must beat, so it was tuned as well.

| History, window stride, ridge penalty | Score | With 14 days of readings |
| --- | --- | --- |
| 10 weeks, 13 h, 10 | 88.76 | 85.75 |
| 24 weeks, 25 h, 30 | 89.67 | 86.77 |
| All 30 to 39 weeks, 25 h, 30 | 89.81 | 86.77 |
| The same, 7 h, 200; 2.6 times the time | 89.89 | 87.13 |
| All weeks, 25 h, 30, unscaled features (chosen) | 89.99 | 86.92 |

With about the eight weeks that sites used before, the shared model would have looked a point better
than it is. The model scores 89.55 with 14 days of readings.

The blend needs the regression's loss out of sample, or a young site would trust its overfitted
coefficients. Two fits each leave out every other recent window, and their mean is used.

That was not enough. In the first run on the test span, a 14-day-old site alone scored 49.0 under a
demand charge, against 53.5 for the rule, which also flattered the shared model. Its tails were too
narrow. Remedies were compared on 69 meters of the validation span, where the rule scores 62.6:

| Remedy | Alone | With the model |
| --- | --- | --- |
| None | 60.4 | 66.3 |
| A penalty on the regression's loss that shrinks with the history | 61.6 | 66.9 |
| Intercepts corrected by the quantiles of the held-out errors (chosen) | 62.3 | 66.5 |
| Both | 62.3 | 66.9 |

## Late readings

Many sites get their readings a day late, which training never shows the model. With the last 24
hours missing:

| Forecast | Score |
| --- | --- |
| The rule | 84.96 |
| The model | 86.21 |
| The blend, fitted on complete windows | 86.67 |
| The blend, fitted and weighted with the same hours hidden (chosen) | 87.97 |
| The same without the model | 87.96 |

Hiding hours in training too (considered) could make the model useful for such sites.

## Prices

The same regression and blend forecast prices, which replaced a separate ridge fit. The figure is the
share of the saving from picking the 6 cheapest of 24 hours, refitted weekly, without the last 14 weeks.

| Forecast | Europe | Australia |
| --- | --- | --- |
| The rule | 88.31 | 69.40 |
| The earlier ridge fit | 89.38 | 72.43 |
| The blend's median | 89.80 | 71.67 |
| The blend's mean (chosen) | 90.16 | 72.51 |

## Outcome on the test span

The blend meets every goal ([the scores](earlier-figures.md#scores)). Unblended,
the private model lost to a site alone in one of three seeds under the demand charge, 61.1 to 62.4.
The surprise was that 30 meters without noise beat 410 with it: the head is small, and needs little
data.

These variants ran once, with seed 0 and a narrow trunk, before the step size depended on a noised
count. That change moved the default task by 0.03. Prices are known.

| Variant | The rule | A site alone | Blend | 14 days: alone | 14 days: blend |
| --- | --- | --- | --- | --- | --- |
| December to February | 90.55 | 93.27 | 93.44 | 91.18 | 92.88 |
| The same, demand charge | 66.10 | 71.48 | 73.28 | 63.46 | 69.43 |
| Australian 5-minute prices (AEMO) | 93.01 | 95.05 | 95.18 | 93.38 | 94.80 |
| Depot | 86.30 | 90.17 | 90.49 | 87.36 | 89.80 |
| Epsilon 1 | 84.13 | 89.06 | 89.19 | 85.62 | 88.19 |

Winter, Australia and batteries gain less than the goal of 3 points over the rule.

## Upgrade

`hidden_width` is in signed manifests, so the trunk has three hidden layers: a width then gives about
as many parameters as the two earlier networks had, and no limit of the encryption tightens. The old
weights cannot be converted. A version 1 training file therefore decodes to the initial state, and
the chain of parent digests continues unbroken.
