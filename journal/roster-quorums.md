# Quorums from the rosters instead of the key

## Problem
A round's endorsement quorum was counted among the members of its key. The relay chooses those up to 18 operators, and can keep several keys in use.
So [two groups could each certify a model](bugs/rounds/two-models-for-one-round.md) of one round, sharing only the four deviating operators.

## Options
Only the last was built.

| Option | Assessment |
| --- | --- |
| Make the whole roster a key's members from 16 operators on | Fixes an unchanged roster only, and changes the grid of such keys |
| A quorum of the previous key signs the next one, and stops using its own | A new or wiped operator cannot tell which key was the previous one. The promise is lost with an old disk. A dead quorum needs a new override |
| Each operator counts a quorum of its own manifest | An operator that lacks the latest manifest still counts the old roster: 10 of 14 and 19 of 32 need share nobody |
| **The manifest lists the earlier rosters, and a quorum intersects the quorums of all of them** | No new message, and no state at the operators |

## The rule
A roster of n has the quorum q(n) = max(10, (n + 4) // 2 + 1). From cluster version 7, `is_roster_quorum` accepts a set of current members if, for one roster of the history,

1. it has q(n) of those who have been members ever since, and
2. of each roster before that, it has n − q(n) + 5, or all but four of those who are still members, whichever is fewer.

Take two accepted sets, under any two manifests. If they satisfy the first condition for the same roster, they share five operators. Otherwise the one with the later roster
satisfies the second condition for the other's roster, and again they share five. One of five is honest, and endorses one manifest and one model in a round.

"All but four" keeps departed members from stopping training, and makes removal the authority's override for dead ones. It leaves the intersection
at q(n) − 4 ≥ 6, less the removed operators that still sign. Beyond the first, those count toward the four that may deviate, until the others have the manifest without them.

The key's own quorum still applies. The rule also covers the agreement on the model, which now runs for every key: with 14 members,
one who knows the tag seed could split the others six to six, and three operators of a later manifest would complete both certificates.

## Cost
- The agreement adds one commit to the rounds of up to 15 holders. In the simulator with 11 operators, the median from seal to publication rose from 0.68 s to 0.81 s (one seed, the five and three rounds with all 11 contributions).
- An alliance of 16, 17 or 18 needs 11, 11 or 12 endorsers. Before, a key generated among ten let those ten train.
- After a growth from 14, nine of those 14 must take part, or all but four once some have been removed. Any four members may still stop, but [five can stop training](bugs/rounds/earlier-roster-stops-training.md) at any size.

## Checks
`tests/rounds/test_quorum.py` tests the intersection on random histories. In a one-off script, 35 seeds of the operator simulator had random faults, the activation of version 7 and, in most, a change of members
among 12 to 32 operators. Each then published with every member, and again after four had stopped.
