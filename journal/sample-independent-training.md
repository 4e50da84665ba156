# Training time that does not depend on the sample

## Problem
The trainer had one timeout for the whole sample, after which the update was that of an empty sample. So one site could remove every other site's
gradient and count: a sensitivity of up to the sample's size, where the accounting assumes 1. With a slow custom trainer, a twentieth site changed the
count term from 5.7 to 0 (a figure from the initial plan). And since a timeout showed a large sample, the operator could not declare it.
Holders had to infer it from noised counts, and decrypted a single gradient in 22% of such rounds with 10 operators of 200 sites.

## The mechanism
1. After each round, the operator draws *candidates*, each site with the largest rate q' of any phase, and reads them.
2. The next round keeps each eligible candidate with probability q/q', and cuts the sample to k slots.
3. A custom trainer gets each site in a random one of k time slots, in a forked process. The phase ends at a fixed time.
4. The default trainer computes the other sites, padded to k with a synthetic site of weight zero. It checks its deadline after each batch of 16.
5. After a timeout the update is noise with a count of zero, and its activity declares the gradient withheld.

That declaration is the encoding that the gradient quorum already used. So no format or rule of the holders changed, release 0.4.0
reads it, and it applies before any activation. An operator of 0.4.0 still times out silently until it is upgraded.

## The privacy argument
Let D' be D plus the site x, both within the public capacity n. Let C = 0.954 and w = 0.3, so that C² + w² = 1.

**Sampling.** The two draws are independent, so an eligible site is in the sample with probability q, independently of all others. Candidates are used for one round
and then dropped. A site that was not yet stored at the draw has probability 0, which is less than the ledger charges.

**One site's term.** A sampled site adds (g, c). Here g is the custom trainer's clipped gradient, the default trainer's, or zero; c is w or 0. So |(g, c)| ≤ 1 in every case. Which
case applies depends only on the site's readings, the model, the probes' outcome and the machine's load in the site's slot:

- Each call has its own process, which is killed at a deadline that is fixed before the round. It cannot use another slot's time.
- Slots are a uniformly random injection. So those of the other sites can be coupled to be equal under D and D', with x in a free one.
  A pause of the machine then fails the same other sites in both.
- In the default batch, an example whose norm overflows is zeroed by itself, and an unreadable site is an empty series. Neither fails the batch.

**Public events.** The quorum's permission is a function of released values. The first round after a start, the probes' outcome, and the timeout of a batch
of fixed shape that starts at a fixed time do not depend on the sample. Given them, the output is either independent of all sites, or the count alone, or
(P(sum of g), sum of c), plus Gaussian noise. P projects onto a ball, and brings no two sums further apart. The sums under D and D' differ by x's term, so **the
L2 sensitivity is at most 1**, and each round is the Poisson-sampled Gaussian mechanism that is accounted.

**Overflow.** Let G be the event that, in each of the T rounds in which x is eligible, at most k − 1 other sites are sampled. It concerns only the others' draws, so it has the
same probability under D and D'. Fix those draws. Within G nothing is cut in these rounds, and the bound (ε, δ₀) holds for every fixed sample of the others. In the
remaining rounds x is not in the sample, so the cut is the same. Hence P[M(D') ∈ S] ≤ e^ε P[M(D) ∈ S] + δ₀ + P(not G), and likewise in reverse.
`compute_slot_count` takes the least k with P[Binomial(n − 1, q') ≥ k] ≤ 10⁻⁹ δ, and the accountant uses δ₀ = δ(1 − 10⁻⁹ T). With the defaults k = 86, and the
rate and the epsilons are unchanged to the printed digits. My first bound went through the total variation distance, and had a factor 1 + e^ε, which is useless at the permitted ε = 50.

**Assumptions.** These are not proved:

- The padded batch's time does not depend on its values. Measured below; the arithmetic is dense, but filling gaps and sorting are not constant-time.
- Reading the candidates ends before the next round. A year of one site took 1.4 to 5.5 ms (hourly to 1-minute readings), against about 270 s.
- The ledger's work, which grows with the registered sites, fits into the delay. It precedes the trainer's timeout, so it cannot cause one.
- A custom trainer shares no state through files, and does not slow the next slot after it is killed, as by exhausting the memory. A tenth of each slot is slack.
- Nobody observes the machine's processor load. Only occupied slots fork a process.

## Options
| Option | Outcome |
| --- | --- |
| Draw round r + 1's exact sample in round r (the plan) | Eligibility depends on a confirmation that arrives later, and round numbers skip. Candidates do not depend on the round |
| Read every eligible site ahead (considered) | 570 MB at the largest capacity |
| Run the custom trainer on the padding too (the plan) | Its time for a synthetic site says nothing about a real one. Waiting for the phase's end is exact, and costs no processor time |
| Custom slots in sample order, each with a relative timeout (considered) | One more site shifts the others' times, so a pause would fail a different site |
| Pad in withheld rounds too (considered) | 810 ms instead of 60 ms in most of a day's 288 rounds. Skipping alone would let slow operators look active in every second round, and abort the others, so the batch still runs after a timeout |
| A reused worker with a spare, for trainers that cannot fork (the plan) | A second slow site exhausts the spare and moves the remaining sites to the default trainer. Instead, a failed probe restarts the parent without preloading |
| Leave fallback sites uncounted, as before | Their gradients do hide others', and the fallback can no longer fail silently. They are counted |

Forked children start with equal random generators, so a trainer with dropout would have used one mask for ever. Each child reseeds the global ones.

An earlier [probe failed](bugs/rounds/failing-trainers-leave-lone-gradient.md) because it used the sample's time and led to a silent empty update. These probes have slots of their own, and lead to the default trainer.

## Measurements
Processor time of one update at 3 million parameters, on one core of a busy machine. Three alternating runs, each the median of five calls:

| Sampled sites | 0.4.0 | Now, 86 slots |
| --- | --- | --- |
| 0 | 55 to 64 ms | 805 to 822 ms |
| 19, the mean for 643 sites | 247 to 288 ms | 790 to 849 ms |
| 31, the mean for 1,024 | 362 to 436 ms | 785 to 816 ms |
| 85 | 765 to 950 ms | 801 to 863 ms |
| 19, gradient withheld | 244 to 273 ms | 57 to 65 ms |

Capacities of 100, 256, 4,096 and 16,384 have 26, 40, 223 and 681 slots, and the last take 6.3 s. A lifetime budget samples twice as often, and has 135 at 1,024.

The PyTorch example computed all 31 sites within timeouts of 0.18 s and 0.12 s, and failed its probes at 0.08 s. The phase took 18.03 s with 31 sites and 18.05 s with none.
On a cluster of 10 operators with a delay of 3 s, a site that stalled its custom trainer gave seals after 3.85 to 4.09 s, against 3.77 to 4.16 s in rounds without it.

**Cost.** A custom trainer has [0.23 s](#the-default-delay) for each site, where 19 sites had 1.2 s each. A slower one is replaced by the default trainer until `upload_delay_seconds` is raised or the capacity lowered.
With a `noise_multiplier` so large that every site is sampled, there are as many slots as the capacity.
The training code grew from 1,084 to 1,210 lines. The process supervisor has 230, which is more than the timeout, retry and block paths that it replaced.

## The default delay
The first default kept the delay of 30 s and gave the custom trainer 60% of it, or 0.18 s for each site.

| Option | Timeout for each site | Outcome |
| --- | --- | --- |
| **A larger share only, 75%** | 0.23 s | Built |
| Also a delay of 90 s, three quarters of the collection timeout | 0.68 s | Built and withdrawn. Every model was published 60 s later, and an upload had 30 s of slack instead of 90 s, even without any custom trainer |
| A longer delay only at operators with a custom trainer (considered) | 0.68 s | The seal waits 10 s after the tenth upload, so they would miss every round |

`trainer.toml` is local, so no default can depend on it, and an alliance that needs the longer delay sets it. The privacy argument needs a fixed delay, not a long one.
Ten operators of 0.4.0 ignore that setting, and would seal each round without the upgraded ones.
The default trainer has a tenth of the delay after a custom one. Since 4.5 s were too few for the largest capacity, a custom trainer needs a longer delay there.

With 643 sites at full width and a delay of 90 s, the PyTorch example computed all 17 sampled sites, and the update took 68.5 s with them and 68.6 s with none (one run).
With four OpenMP threads it failed every probe, in either mode of the parent: a forked child hangs, and an import outlasts a slot. Nodes
only default to one thread, so the parent's environment now forces it.

## An independent check
A separate convolution of the privacy loss distribution, in both directions, gave epsilons of 2.984, 3.408, 4.481 and 5.928 for 1, 2, 5 and 10 years.
The accountant gives 0.001 to 0.002 more. The other sites fill 86 slots with probability 4.3e-17, and 85 with 1.3e-16. A padded batch took 0.67 to 0.71 s whether its
one site was normal, empty, 45% gaps, subnormal or near 1e12, and that site's norm was at most 0.9540001.

## Scores
`benchmarks/policy_scores.py --models private --hidden-width 64 --seed 0`, on 205 unseen meters, with prices known. One run each:

| | Overrun price, 0.4.0 | Now | Demand charge, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| `private` | 89.19 | 89.22 | 61.90 | 61.84 |
| `private_tuned` | 89.44 | 89.47 | 63.47 | 63.33 |
| `newcomer_private` | 88.70 | 88.72 | 60.47 | 60.80 |

I had expected equal figures. But a withheld round no longer draws window positions, so the seeded stream gives other noise from then on. With those draws restored,
24 rounds at full width with seed 1 gave the same model bytes as 0.4.0. The simulation neither pads nor reads ahead; `test_trainer_timeout.py` checks that those change no update and no rate.

## Details for maintainers

**Slots.** The time reveals nothing about the sample, because the operator pads it to a fixed number of *slots*: 86 for a `site_capacity` of 1,024.
A larger sample is cut, which has a probability below 1e-16 and is part of delta. If the slots take over 85% of a delay
of at least 3 s, the operator logs an error and withholds its gradient.

**Calls of a custom trainer.** Unless the privacy unit is `"none"`, each call runs in a forked process with a timeout, so that no site affects another:

| Case | Result |
| --- | --- |
| A call raises, crashes, returns NaN or times out | The operator logs an error, and uses the default trainer for that site |
| A call returns only zeros | The site adds no gradient and no count |
| Either happens on both synthetic sites that start each round | The default trainer computes the whole round |

The timeout is 0.23 s by default: 67.5% of `upload_delay_seconds`, divided by the slots plus 3.
For more, lower `cerise data capacity`, or have the alliance raise that setting. A capacity of 256 gives 0.47 s, and a delay of 90 s gives 0.68 s.
OpenMP gets one thread. Imports and a first call precede the fork, and do not count. If the trainer then fails, as those with threads or a GPU context do, each call imports
it anew within its timeout. The global random generators of Python, NumPy and PyTorch are reseeded for each call; create any other inside the function.
