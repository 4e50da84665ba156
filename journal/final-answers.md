# Final answers across a recovery

## Problem
No other region stores a refusal by the source's own line, a `not_found`, or a rejection for a passed window. All three are final for every copy of a request.
Independent testers (models) showed both ways in which a recovery contradicted them:

- The new group [accepted an ID that the old one had refused](bugs/recovery/recovery-accepts-refused-shift.md).
- The old group, still running behind a partition, [refused an ID that the new one had accepted](bugs/recovery/replaced-group-refuses-accepted-shift.md).

## Rule
From cluster version 7, the two groups decide disjoint ranges of ID times.

- A leader gives such an answer only in an entry that it proposed under a *lease*: a reachable peer has echoed a time of this leader that is under 0.8 s old.
- A peer echoes no group that it knows to be replaced, and a rebuild ends only after every peer knows that. So the old group's last lease ends within 0.8 s of that end.
- The new group raises its admission floor to 1 s after that end, [by the later of the two groups' clocks](bugs/recovery/time-goes-back-in-recovery.md). Until then it rejects unseen IDs with `rebuilding`, and afterwards the earlier ones are `expired`.

A hold needs no lease: a vote, or the receipt of its timeout, proves that a peer still took the group for current after the request had arrived.

## Options
Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| How a refusal survives | Store each one in a peer | A round trip for every refusal by the first line, also under overload |
| | Raise the admission floor | Chosen. No message and no new state. A request that was repeated throughout the rebuild needs a new ID |
| | Raise it by the whole admission window | Also covers IDs from fast clocks, but the region would admit nothing for 60 s |
| Where the lease is checked | Withhold the response (the initial plan) | The refusal is stored, so the answer could only be `unknown`. It would also withhold lookups of old refusals |
| | Reject at admission | A new leader has no lease for a round trip, and would reject shifts that fit |
| | A bit in the entry's `unreachable_mask` | Chosen. Without it no refusal is stored, so every stored one may be answered at any time. The layout of entries is unchanged |
| What an isolated region answers | `rejected` with `no_leader` | Clients repeat that without a budget until their timeout, so the caller would not hear at once |
| | `rejected` with `region_unreachable` | Chosen. Earlier clients know the code, and return it at once. HTTP answers 503, and the site daemon plans without the shift |
| What a leader without its first echo answers | `rejected` with `no_leader` | Each refusal in a failover would make its client change gateways |
| | The repeat flag | Chosen. The gateway asks again after 10 ms, and the site sees only the refusal |

A rebuilding peer sends no echo, because exports rely on echoes. With two regions, the other one would then have had no lease for the whole rebuild.
So the time is now always in the frame, and only `has_echo` is withheld.

## Cost
- A recovery or a promotion serves new IDs 1 s later.
- A region that reaches no other answers `rejected` where it answered `refused` or `not_found`. With two regions, that is both of them in every partition.
- A new leader's first refusals take a round trip to its nearest peer, and up to 40 ms more.
- A site whose clock is behind gets `expired` for that long after a recovery.

## Limits
- The rule assumes that every peer of the old group is current. The authority ensures that for [two replaced groups](bugs/recovery/replaced-groups-grant-each-other-leases.md), unless an administrator overrides it.
- An ID from a clock that is ahead can be above the floor, so [another region stores its refusal](bugs/recovery/refusal-of-future-id-is-lost.md).
- A region that is rolled back, and whose lost entries reached no peer, looks restarted. Raising the floor after every power loss (considered only) would expire each request that waited for the restart.
- A deposed leader of a peer may echo the old group until it steps down. The margin for that and for the clocks' rates is 0.2 s.

## Checks
The region-loss simulator's checker now compares the answers of all groups, replaced ones too, and excuses no second decision after a recovery. Replaced groups run for 1.8 s,
so that both groups get the same IDs. `test_scenario_fails_without_a_rule` removes the lease and the floor in turn.

| Scenario | Seeds | Violations | Events |
| --- | --- | --- | --- |
| `region-loss` | 160 | 0 | 369 recoveries, 62 beside a replaced group that kept running, 63 IDs that the new group answered with `expired` after another group had answered, 31 resumptions, 4 rollbacks beside a loss |
| `region-loss-counters`, `region-loss-schedules` | 60 each | 0 | 254 recoveries |
| `reservations`, `flexible` | 300, 80 | 0 | |

An independent tester (a model) found seven exemptions of the checkers wider than this rule. Each now needs its cause, and has a test with a planted error.

| Exemption | Now needs |
| --- | --- |
| `rejected` with `region_unreachable`, in `bench` | The activation has begun, and the source has not requested and accepted a shift in the last half of `prepare_timeout_ms`. Requiring an injected fault (considered only) would fail whenever a region is starved |
| The same in the simulator | An outage of the source, or of each peer or its link |
| An `expired` without a record, in the simulator and in `benchmarks/region_loss` | A recovery of the source. In the latter also `refused`, no route, and an ID from before its end |
| `region_recovered` after `curtailed` | A loss of the source between them |
| A region asks for an administrator | A peer's recovery that has not ended |
| A rolled-back group decides again | No peer has contradicted it |
