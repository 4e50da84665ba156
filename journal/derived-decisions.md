# Deriving a lost decision

## Problem
A source answers `accepted` when the last vote commits, and tells the participants afterwards. If it then loses its disks, only the site knows. Release 0.4.0
revoked such a shift and left it out of the export, although its energy had flowed. A scripted test showed it, and a second one showed a replaced shift
settled for its replacement's period. The journal had given both up, because "the participants have the same hold whether the source accepted, refused or
had not decided". That is true only as long as the source may *answer* a refusal that no other region has.

## Options
Only the last was built. The figures of the first two are from the initial plan.

| Option | Assessment |
| --- | --- |
| Answer once another region has the acceptance, or put voters in other regions | A second round trip for every acceptance; about 135 ms with remote voters |
| Every message carries the log entries that produced it | Nothing to merge, but six times the traffic between regions |
| Make the acceptance a function of the votes, and let every other outcome wait for a peer | Chosen. The common case gets faster, and the rare ones pay a round trip |

The function needs a power and a time. The power is the smallest grant, which each participant already stores. The time is that of the hold: the prepare
carries it in four bytes that were reserved, and every row keeps it where an accepted row has its acceptance time. No record grew.

A shift is therefore settled from up to one round trip before its site hears of it. A last vote over 1 s after the hold is a timeout, which bounds that.
The bound is in the log's configuration, and is five deadlines if that is more, since a topology may set a deadline of 10 s.

## What the rebuild does
`reservations/recovery/phases.py` describes it. A shift in doubt collects a mask of holders in its `tag`, which is free because a rebuilding region rejects every
request. `free_kw` was considered first, but a revoked row reads it as its release time, so every path out of doubt would have had to clear it.

The planned rule was "accept if every participant holds it, and end its base". These cases needed more:

| Case | Found by | Rule |
| --- | --- | --- |
| The site cancelled the base, and got `cancelling`. The recovery accepted the replacement, and turned the cancellation into an earlier revocation | The plan's model with one more invariant: 2 of the first 800 seeds. None of 10,000 with the rule | Refuse a replacement whose base was released with another ending |
| That rule was wrong at first: a base that was curtailed during a long rebuild expired, and its accepted replacement was refused | Reading the code | A rebuild applies no timeout or curtailment directive, so it releases nothing |
| One replacement timed out unanswered, a second was accepted, and all participants held both | Reading the code; 10,000 seeds of the model never reached it | Decide the latest hold first, and refuse a replacement whose base has another |
| The base is in doubt too. Merging its ending first left it revoked without an acceptance | The test of a replaced replacement | The ending waits in the row until the decision |
| A report about a base could arrive after the rebuild had ended | Reading the code | A healthy peer sends its last marker only after the rebuilding region's. That costs a round trip, and every peer then has the decisions |
| A region with an epoch and a newly added one resend to each other. A repeated prepare could turn an answered no vote into a hold | Reading the code | A transit region votes no until the source's resend has ended |
| A hold of cluster version 5 may have timed out without any peer knowing | Reading the code | It has no time, and is revoked as before |
| A rolled-back log may have timed out a shift that the lost log accepted | Reading the code | The holds outrank a refusal on a halted disk, and on no other |
| A witness forgets a timeout after an hour, while a cut-off destination still holds the shift | Reading the code; the model has no retention | A witness keeps it as long as an acceptance. Refusing old holds instead would lose acceptances whenever a region is down for an hour |

The recovery first refused with `region_recovered`. Clients know that reason only for revocations, and tell the site to stop the load, so it is `timeout` now.

`tests/reservations/recovery_scenario.py` runs the real kernels under random orders of entries, with replaced groups that keep answering. Of its first 200 seeds, 4 showed a
replaced group answering `cancelled` for an ID that only its successor knew; such a cancellation now goes to a witness.
Further seeds showed nothing, but neither did 400 of them with nine rules removed at once: few losses hit a shift with a transit region or a base. The scenario now aims at those.
Without the nine rules, 45 of 300 seeds fail, and each rule that stayed has a scripted test that fails too. With them, 3,200 seeds with 8,312 recoveries pass.

One of the nine was redundant, and is deleted: awaiting a peer again if it is lost after its last marker. That marker now follows the decisions.

## Epochs
The manifest's epochs enter the log in the configuration, so all replicas drop a replaced peer at the same entry. A peer's frame still proves a new epoch, since it may
come first. Both fields keep their defaults until the activation: release 0.4.0 would drop them from its snapshots, and the replicas would then differ.

A recovery whose epoch is not in its leader's manifest, or that starts from a disk without commit records, follows the rules for overlapping losses.

## No wait for the commit record
A survivor is still truncated to its last recorded commit, but every answer after that is derivable or in a peer. So an acceptance takes three commits, not four.
Beside a dead follower and one with writes of 30 and 40 ms, 26 and 0 of 40 simulated acceptances were timely with the wait, and at least 36 are without it.

The wait ends only once no hold of version 5 is undecided. Ending it at the activation let a survivor's recovery revoke an answered acceptance of such a hold, in the simulator.

The entry that records a commit within 10 ms stays. It delays no answer, and lets a survivor keep the refusals that no peer stores.

## A new leader's backlog
With syncs of 80 ms after an election, 11 of 300 seeds refused shifts that fitted at the old allowance of 450 ms. The plan proposed 1.5 s, which the bound of 1 s
would have cut short. With 1 s all 300 pass, and the slowest answer took 548 ms. Only a new leader that is heard from gets that long; a silent one keeps 450 ms.

## Limit: a whole route loses a shift
Central and south accept a shift between them, and both lose their disks. The remaining disks equal those of an execution without the shift. One needs its capacity
held and the other does not, so no rule can restore it. Storing it in a third region before the answer would only move the limit to three losses.

Both executions do show that two regions lost entries at once: the second recovery cannot end before the first region reports, and that report says that it was rebuilding.
So the lines take no shift until their owners confirm them, and a later recovery does not reopen them.
The test is `tests/reservations/test_derived_decisions.py::test_shift_that_every_region_of_its_route_lost_keeps_its_capacity`.

A review found an exception, in the simulator. If one of the two is not recovered but rolled back to a copy, and no third region has a later message from it, it looks like
a region that lost power. The other's recovery is then exact, and every line reopens. Letting a restarted region report only after a confirmation without the recovered
one was considered. With three regions, every recovery after a common power loss would then need `cerise node resume` in both others. The manual says to recover both.
That cost was [accepted later](bugs/recovery/rollback-beside-loss-overloads-line.md).
