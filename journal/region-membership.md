# One derivation of a region's members

## Problem
A region can be growing, moving a replica, led by its promoted standby, or listed before it has joined. Streams, leases, exports and recoveries each worked out its members from the topology,
and each overlooked one of those states. Independent testers (models) found seven hangs of that kind, mostly with two regions in unusual states at once.

## Rule
Callers ask `Alliance` one of four questions.

| Question | Method | Callers |
| --- | --- | --- |
| Who may lead? | `list_possible_leaders`, `list_leader_slots` | Links, stream frames, clock readings, the comparison of paths, a replica's lease, recoveries |
| Do these nodes speak for the region? | `has_majority`, and `has_quorum`, for which a promoted standby suffices | A replica's lease, `token revoke`, recoveries |
| Can it have shifts? | `has_joined`, `list_joined_regions` | Listings, exports, lookups without a source, `line acknowledge`, `token revoke` |
| Where do sites connect? | `list_site_gateways` | `GET /v1/regions`, status 421, a replica's lease |

A key proof still counts by itself, since during a growth it accepts either majority.

## Options
Only the chosen ones were built.

| Question | Option | Assessment |
| --- | --- | --- |
| A gateway's lease, if its own region and its standby's are both promoted | From the standbys | `token revoke` counts most members even while the standby serves alone, so the standby could lack a confirmed entry. It needs a new rule on both sides |
| | From most replicas of any region | Chosen. Every region has every confirmed entry, so the [argument](gateway-leases.md) is unchanged |
| A region that has not joined | Ask it, and ignore its failure | Every listing would wait for its timeout |
| | Omit it, and repeat the call if a reply's manifest shows its join | Chosen |
| | After its join, omit it if it does not answer and no other region has ever committed a message from it | Chosen, since its keys suffice to run |
| | Also omit it from cold starts and rebuilds | The manifest on an old disk may predate the join, and a rebuild's peers are replicated state. Both name their command instead |

## What remains
- A region that has joined but never started costs each listing and each failed lookup its timeout. A cancellation without a source of an unknown ID is rejected, since that region would get no tombstone.
- [Two such regions with a line between them](bugs/exports/unstarted-regions-block-commands.md#open) count as down.
- [If every region is led by its standby](bugs/identity/all-regions-promoted.md), no gateway has a lease. Each standby's `action` names the command that starts its replicas.

Line changes [still await regions that have never started](bugs/limits/unstarted-regions-keep-changes-pending.md).

## Checks
`tests/cluster/test_membership_states.py` runs the streams, both leases, a revocation and a recovery's plan with only a quorum of each region, in six states.

Real processes ran these mixes once each. North and south each had a standby, and the script restarted south, wiped it unless it was promoted, exported, revoked a token, and looked up every accepted shift.
It ran only the commands that a status or a message named.

| North, south | Ended serving after |
| --- | --- |
| Promoted, and plain, learning, grown or moving; learning and moving; both grown | `region recover` for the wiped disks |
| Grown or moving, and promoted; both promoted, beside a third region | `region recover` for the restarted standby |
| Promoted and plain, beside a region that had not joined | `node resume` for the restart. `region recover` for the wiped disks, which asked for the join |
| Both promoted, without a third region | A new command could prove no gateway's key until the lost replicas were started, as its error advised |
