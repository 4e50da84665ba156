# Recovering from a bad model

## Problem
One operator can add a constant to the output layer of its updates and stay within the holders' norm check.
In a simulation of release 0.2.0 that raised the loss from 0.68 of the rule's to 0.90-1.00, for good. The
aggregators keep one hour of models, every model must descend from the latest, and the only alert fired
above 1.1.

## Options

| Option | Outcome |
| --- | --- |
| Checkpoints at the aggregators, and a new log command (considered) | Needs chunk retention and repair for more models, a new log version, and a quorum certificate that holders verify anyway |
| The authority names the checkpoint in the manifest (considered) | One key would choose the model |
| Holders reject a candidate that scores badly (considered) | The score has no noise, so a refusal would leak it |
| **Each operator keeps checkpoints, and votes in its signed header** | Built |

The headers are already verified by every holder, so the vote needs no message of its own, and the parent
of the restored model is still the latest one: no rule of the log, the signing record or the sites changes.
The 10 voters each check their file first, so enough holders can certify it. The round opens its sum as
usual but takes no step, because the gradients belong to the rejected model.

Each operator keeps the first new model of each 288 rounds. That rule gives all of them the same files
without coordination, unless one was down at the time. Seven days are too few for slow damage, so the first
checkpoint of six months stays too.

The alert compares the model with the best checkpoint on the same 32 sites. A fixed limit cannot work:
0.9 is a good score at some operators and a ruined one at others.

Nothing identifies the operator that biased a sum which opens; encryption is meant to prevent that. The
members have to check their trainers, or the damage returns.

## On a running cluster
`benchmarks/model_recovery` runs 14 operators and 5 aggregators with secure parameters, width 16, synthetic
meters and a budget large enough for 560 sites. Its one complete run:

| Stage | Version | Loss over the rule's | Alert metric, updated each minute |
| --- | --- | --- | --- |
| Trained; the checkpoint | 288 | 0.559 | |
| One operator biases its updates | 336 | 0.638 | 1.149 |
| 9 votes | 342 | 0.701 | |
| 10 votes, and that operator stopped | 344 | 0.559, the checkpoint's bytes | |
| Training goes on | 349 | 0.554 | 0.992 |

The old alert, at 1.1 of the rule's loss, would have stayed silent. Three simpler faults, each a fixed
vector in an output layer, did no harm in 40 to 70 rounds: the honest gradients compensated in the other
weights. The benchmark's fault follows the gradient of a higher forecast through the whole network.

## Details for maintainers

**Further failures.**

- An update or contribution is malformed: It is left out, and the round continues
- An operator's clock is behind: It may miss rounds
- A minority of aggregators stops or loses its disks: Rounds continue. Each upload is on two aggregators, and its operator replaces lost copies. If both holders of the partial decryptions stop, that round waits for one or aborts
- A follower aggregator's link is slow: After 2 s, operators upload to the others, and prefer them for 5 minutes
- A forced recovery of the round log loses the latest model: Operators supply it from their disks. Older models can stay unavailable, and `round list` omits the rounds whose outcome was lost
