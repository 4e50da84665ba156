# A schedule that keeps the model learning

## Problem
In release 0.2.0 a site spent its whole budget in the 288 rounds after it had 8 days of readings. Every
operator adds noise in every round, so a round's value grows with the *square* of the sites in it. A
simulation of that release (one figure for each way, not repeated here) gave these losses over the rule's:
0.68 if all import on one day, 0.74 for one operator a day, 0.86-0.88 over 30 days, 0.82-0.97 for sites that
only forward, and 1.11, as untrained, over 90 days. After that the model never changed.

The goal was 0.71 within two months of the last site being ready, however sites join.

## How much of a budget must be spent together
A fast surrogate fixed the design: the product's gradient and Adam step on a few cached sites, scaled to
9,002, with the full noise. One run each, seed 0, at the best of four step sizes:

| Share of one budget, spent by all sites together | 0.06 | 0.12 | 0.25 | 1 |
| --- | --- | --- | --- | --- |
| In 60 steps | 0.733 | 0.721 | 0.709 | |
| In 240 steps | 0.724 | 0.715 | 0.705 | 0.684 (288 steps, one step size) |

I had guessed that an even spread over the year would do. It puts a sixth of the budget into two months,
which is 0.715 or worse. About a third must fall into the time in which a rollout's sites overlap.

## Options

| Option | Outcome |
| --- | --- |
| Sample 0.0033 in every round of the year (considered) | The even spread above. By calculation 340 such sums equal one step of today, so it also learns once a day, but needs an accumulator in the model and 9 times the gradients |
| The whole budget from common monthly starts (0.70 over 90 days, in the earlier simulation) | An import on the wrong day waits a month, and nothing learns for the rest of the year |
| Start when the public activity shows enough sites (considered) | Aggregators can withhold rounds, so it still needs a limit for each site, and the accounting becomes adaptive |
| **One rate: every round for a day, 8 common rounds a day for 90 days, then one a day** | Built. The phases take 22%, 56% and 21% of the first year. The accounting is one count of rounds |

The first phase gives an alliance that imports at once its model in a day. The second is where sites that
join over months overlap. A site that trains once a day spends 28% of a budget a year, so ten years cost
epsilon 5.9, where a full budget each year costs 10.3.

The activity had to be smoothed separately for daily, 3-hourly and other rounds. One average over all rounds
would dilute a common round with the 35 empty ones before it.

## Epsilon 3 for a year, or for life
A lifetime budget of which the first year takes half is epsilon 2.09 for that year. Over 90 days it reached
0.708 where the full budget reached 0.691 (seed 0, the product's code). The worst seed is 0.01 above seed 0,
so it would miss the goal, and the other half would pay for only 3.5 more years of daily rounds. The yearly
form was chosen, with the growth stated. Existing alliances keep their lifetime budget.

## The step does not decay
I expected that endless steps on noise would wear the model down. In the surrogate they did not:

| Step after k steps | All at once: 2 months | 3 years | Over 90 days: day 150 | About 2 years |
| --- | --- | --- | --- | --- |
| Constant (kept) | 0.691 | 0.680 | 0.691 | 0.681 |
| 576/k, at least 0.2 | 0.690 | 0.674 | 0.694 | 0.683 |
| 288/k, at least 0.1 | 0.693 | 0.679 | 0.706 | 0.697 |
| (288/k)^0.5, at least 0.2 | 0.691 | 0.674 | 0.698 | 0.684 |

Decay gains at most 0.006 and costs up to 0.016 in a slow rollout, whose first steps are small but count
toward k. A constant step also leaves the model's bytes the same on both releases during an upgrade.

## Outcome
[The results](earlier-figures.md#however-sites-join) meet the goal in every listed way and seed. Three
things are weaker than hoped:

- After household loads were added to every site, the model beat the frozen one by only 0.002 to 0.007, and
  only from the fourth month on. A site's windows come from its whole last year, so new patterns enter slowly.
  A shorter span was not tried; it would lose the seasons.
- An operator that trains alone for 91 days reveals as much of its mean gradient as before (cosine 0.80
  against 0.82), because it spends nearly as much budget alone. One day alone gives 0.57.
- The lower sampling rate doubles the smallest alliance that takes a step, from 380 sites to about 770.
