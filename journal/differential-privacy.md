# Differential privacy: what gets noise, and for how long

The block unit is superseded by [its retirement](block-unit.md).

Prices have since left the update, and the default unit is the site: see
[update-release.md](update-release.md).

## Prices get no noise

The initial plan noised both networks. But all sites of a zone have the same price example, so removing
one site's block hides no price: the noise would cost utility and protect nothing. The price gradient
is now computed from the price series alone, and a test checks that it is identical with and without
meter readings. The cost was a rule for users: a confidential tariff must not be imported as a price.

That rule made a leak the default. Any column in EUR/MWh was stored as a price, even beside the meter
columns of an export, and then trained without noise in every round.

| Option | Outcome |
| --- | --- |
| Noise on the price network (considered) | An operator has one series, so about 45 blocks a year against about 17,000 of meters. The whole-site unit below learns almost nothing from 643 |
| Train only on publishers' formats (considered) | Market prices from any other source could never train |
| **A price is confidential unless a publisher's format or `--public-prices` says otherwise** | A forgotten flag costs training data, which the import reports, and leaks nothing |

The mark is on the column, not the file, because a user may add a contract price to a SMARD export.

## The step shrinks with the signal

After the backlog retires, an operator has about 14 examples a round instead of 1,000, under the same
noise. Adam normalises that noise to a full step. Validation score with prices known, after 288
backlog rounds and then live rounds (one run each, with one pooled batch; the rule is 77.2):

| Live rounds | 0 | 288 | 864 | 2,304 (8 days) |
| --- | --- | --- | --- | --- |
| Full step | 81.5 | 79.6 | 76.8 | **69.9** |
| Step in proportion to the expected examples (chosen) | 81.5 | 81.6 | 81.5 | 81.4 |

With a full step the model is worse than the rule after three days. A decaying schedule (considered) would not recover
when an operator brings new history. Each update therefore carries a step weight per network, inside
the ciphertext, so only its sum is revealed. It depends on the series' time spans and not on their
readings. A sum of zero leaves the network unchanged.

Live rounds only hold the score. At 9,000 sites and epsilon 3 they did not improve it in 8 days, so
nearly all learning comes from the backlog.

## Eligibility from the clock, not from a ledger

A ledger of charges per block (considered) is refunded by an old disk. Eligibility is instead a
function of the site's name, the block's end and the round number. The block grid comes from a hash
of the name, not from the first reading, because importing older history would otherwise move the
blocks and reuse their hours.

Noise derived from a key and the round number, so that a repeated round repeats its update, was
considered and rejected: the same noise over slightly different data reveals the difference exactly.

The same readings imported under two names are two sites. Detecting that in training would make one
block's use depend on another's readings, which the accounting does not cover, so the
[import refuses them](history-import.md#one-meter-under-two-names).

Only the ledger told an operator that the settings had changed, and its error message suggested
deleting it. `cerise member apply` already refused such a change, but an authority restored with a
manifest from before training was enabled could still sign one. Keeping the settings in the round log
(considered) would trust the aggregators. Every node now refuses such a revision, so the check no
longer depends on one disk.

## Late imports: the ledger may only exempt

With fixed ranges, history imported two days after `init` never trained, and nearly all learning
comes from that backlog. The initial plan fixes the ranges so that an old disk refunds nothing. That needs
less: an unknown round must count as charged. The ledger now records rounds in which blocks could not
have been used, and those postpone the range. Each record is true whichever disk is restored later,
and a block keeps its sampling rate, so it is still eligible in at most its calibrated number of
rounds. A test mixes imports, removals, restores and lost ledgers and counts them.

| Option | Outcome |
| --- | --- |
| Start the range at the import (considered) | An empty disk and a second import give a second budget |
| Recurring ranges with shrinking budgets (considered) | Stateless, but takes budget from punctual imports, and existing alliances have spent all of it |
| Exemptions for each site (considered) | Would serve sites added later. But a file imported under a wrong name, replaced, and imported under the right one would train twice |
| Exempt the rounds before the first key epoch (considered) | A whole cluster restored from a copy made after `init` has a first epoch again |
| Count rounds from the model's step count (considered) | Misses rounds that an aggregator decrypted and withheld |
| **Exemptions for hours outside all of the operator's series** | Built |

A new signing key proves that it released nothing earlier, but the documented recovery from a lost
key is to join under a new name, which would have been a second budget. A newcomer's earlier rounds
were therefore exempt only once every other key in the roster had signed its restart nonce (68c2dba).
That part was removed again. The key's round came from the machine's clock, and a review showed that a
clock ahead, a lost ledger and a restored one made blocks eligible in 9 rounds of a budget of 5. The
remaining exemptions each record a round that the operator has just computed, so they need no clock.

With real processes, 12 backlog rounds and an import in round 17, a founder and a newcomer trained in
no round before, and in 8 and 11 at that commit. The rest preceded their first contributions.

One late operator adds little, because 13 others send noise beside it. Meter network only, European
summer prices, 48 backlog rounds, one run for each seed:

| Seed | Rule | 13 operators on time | Then one late operator |
| --- | --- | --- | --- |
| 0 | 76.7 | 79.8 | 79.8 |
| 1 | 81.7 | 82.4 | 82.7 |

## What each setting costs

Test score of the private model on European summer prices, seed 0, 96 rounds. The rule is 76.7.

| Setting | Untuned | Tuned at the site |
| --- | --- | --- |
| No noise | 83.0 | 83.6 |
| Block, epsilon 3 (default) | 81.4 | 83.0 |
| Block, epsilon 1 | 80.4 | 82.8 |
| Whole site, epsilon 3 | 77.4 | 82.6 |

The whole-site unit has 643 units per operator instead of about 17,000, and learns almost nothing, so
it is not the default. The noise multiplier of 2 was chosen by calculation, not measured: by the
central limit approximation it keeps 94% of the signal-to-noise ratio of an unlimited multiplier,
and the computation grows in proportion to it.

## Details for maintainers

**How the ledger survives a restored disk.** Suppose that a site began in March, and in June the operator's disk is restored from February. The site would look new, and
spend its budget again. To prevent that:

1. In every round, the operator stores an encrypted copy of its ledger with the aggregators.
2. The other operators record the round of that copy. A new site trains only once 10 have recorded a copy that lists it.
3. After a start, the operator asks the others for the round of its latest copy. Here they say June, so it downloads that copy, and the site keeps its start in March.

If the aggregators' copy is outdated too, the operator sets `cerise_privacy_ledger_missing` until you restore a current `ledger.json`.
Its sites then train only in the daily rounds, which every schedule includes, and not at all under a lifetime budget.
Two IDs that were registered after the loss may be one meter's, so each waits for the ledger or for `data confirm --new`. Backups include the records of step 2. A budget is spent twice only if many operators are restored at once
from backups that precede the site's start, and the aggregators are also restored or dishonest.
