# Policy training: task, optimizer and tuning

Superseded by [quantile forecasts](quantile-policy.md). This is the model of release 0.1.0.

Figures are scores on the **validation** span, from single runs with one pooled batch in place of 14
operators, unless marked as test. Spring is April to May 2025 and autumn October to November 2024.
The initial plan's prototype scored 70.2 for the rule and 75.5 federated, on another task and span.

## A task in which private data pays

The first measurement showed almost nothing to learn: on spring prices the rule captures 97.0% of
the saving, because solar power makes the same hours cheap every day. The meter matters only if
overloading a site costs something, so the task gained a surcharge above the subscribed power.

| Surcharge, in mean prices | The rule | Local policy |
| --- | --- | --- |
| 0 | 97.0 | 97.1 |
| 1 | 83.5 | 86.4 |
| 2 (chosen, before any test run) | 70.1 | 77.9 |
| 4 | 44.8 | 61.2 |

The gain can be set at will by this number, so the results report all four. A quantile loss that
keeps a margin under the subscription was considered and dropped: the right quantile depends on each
site's tariff, and it would widen the gap only because the rule has no margin.

## Meter network: wrong guess about the architecture

The guess was that the perceptron struggles to copy last week's hours, and that an identity path
would help, most of all under noise. It did not. Prices known, spring, 288 rounds; the rule is 77.2.

| Change, each alone | No noise | With noise |
| --- | --- | --- |
| None, learning rate 0.001 | 82.8 | 81.5 |
| Identity path through the initial weights | 83.1 | 81.6 |
| Linear inputs instead of arcsinh | 82.6 | not run alone |
| Calendar weights four times larger | 82.6 | 81.4 |
| Huber threshold 0.1; 2 | 82.5; 82.8 | 81.5; not run |
| Per-example clipping | 82.9 | always on |
| Learning rate 0.0003; 0.003 | not run | 81.1; 81.6 |

Only the calendar weights were kept, for the price network (Australia 61.0 to 62.3, Europe 65.3 to
65.8). A ridge regression on the site's own weeks scores 83.8 with no network at all: it sees six
weeks of habits, and the network sees one. A longer input would need longer privacy blocks, and was
not tried.

## Price network: it memorises, because rounds never end

An operator has one price series. A run of 288 rounds hides the problem. Autumn, learning rate
0.0001, after 288 and 4,608 rounds (16 days):

| Regularisation | Europe (rule 63.4) | Australia (rule 59.9) |
| --- | --- | --- |
| None | 65.6, **61.8** | 60.9, **52.1** |
| Weight decay 3 | 66.1, 64.4 | 61.4, 60.5 |
| Weight decay 10 | 66.3, 65.1 | 61.0, 59.7 |
| Weight decay 20 (chosen) | 66.8, 66.2 | not run |
| Weight decay 30 | 67.0, 66.7 | 60.5, 60.1 |
| Input noise 1.0 | 66.9, 65.9 | 60.3, 60.5 |
| Weight decay 10, input noise 0.5 and mixup | 66.6, 65.2 | 60.4, 60.5 |

Weight decay is one multiplication in the shared step, and applies to custom trainers too. Runs
longer than 16 days of rounds were not made. Decay drives unused weights toward subnormal numbers,
which flush-to-zero mode rounds differently, so the step zeroes magnitudes under 1e-18.

## Local tuning

A ridge regression with eight coefficients takes under 10 ms, so 9,000 sites can afford it. Gradient
steps on the network (considered) would need a 6 MB copy per site. Tuning the published price network
lowered its score (Australia, autumn: 62.1 to 60.6), so only the rule's price forecast is tuned. Even
that is mixed. With both forecasts tuned, the local policy gains 3.9 on the rule in Europe's autumn
but loses 2.1 in Australia's, and loses 1.9 on Australia's December to February test.

## Outcome on the test spans

The first test run, seed 0 on European summer prices, met every goal: +6.6 federated, +5.6 private,
+5.1 for the newcomer. Two more seeds and a second season showed that it was the best case, and the
means miss the goals. The networks and the task were not changed after that
run; the evaluation's default went from 288 to 96 rounds to save time.

In the winter test the meter network gains nothing. It was trained on March to October and had seen
no winter, which is the likely cause but was not checked. The autumn price gain of 3 points did not
carry into winter either.

## Real-time decisions: replanning made things worse

On the Australian test span, the rule scored 76.7 when it replanned every 5 minutes and 79.4 with a
plan fixed a day ahead. The latest price's deviation decayed with a guessed time constant of one
hour, so a day that was expensive throughout looked like a passing spike, and the load was put off until
its deadline. The constant was then chosen on the validation spans, with the rule:

| Time constant | Day-ahead plan | 1 h | 3 h | 6 h | 12 h (chosen) | 48 h |
| --- | --- | --- | --- | --- | --- | --- |
| Europe, spring | 68.5 | 66.7 | 68.8 | 69.4 | 69.5 | 69.1 |
| Europe, autumn | 62.6 | 61.8 | 64.5 | 66.8 | 68.4 | 65.9 |
| Australia, April to May | 80.9 | 80.3 | 81.3 | 82.8 | 83.9 | 82.7 |
| Australia, October to November | 59.1 | 72.9 | 75.7 | 77.0 | 76.5 | 73.2 |

On the test span the rule then scored 84.3, and the local policy 83.6. With the old constant the
federated and private models had scored 81.2, 4.6 above the rule, probably by making up for the bad
constant. They were not scored again with the new one.

## Trainer

For 256 examples at full size on one core, ghost clipping takes 43 ms, against 42 ms with no
clipping, 1,570 ms when each example's gradient is materialised, and 1,370 ms with PyTorch's `vmap`.
PyTorch's result differs by at most 7e-8.
