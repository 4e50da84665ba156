# Upgrading one machine at a time

Superseded in part by [retiring version 4](retiring-version-4.md): named predicates, and an activation while stopped.

## Problem
The upgrade to 0.2.0 needed 14 companies to stop in one window. One late machine kept its region down, and going back
meant restoring a copy, which lost every booking since. Two things stood in the way of mixed releases: nodes
spoke exactly one protocol, and a node wrote its newest formats as soon as it started. Whatever lets the
next release roll in must already be in this one.

## Decisions

**One number.** The cluster version is the ALPN protocol, and the version of the entries and snapshots of both logs.
Kernels already selected their rules by the entry's version, so they need nothing new. The round log went from 2 to 4, and the
unreleased protocol from 3 to 4. A table from cluster versions to each format's version was only considered: every
reader would translate, and no format is ever activated alone.

**The authority activates, in the manifest.** It is signed, reaches nodes without a log, spreads to nodes that were down, and
passes between all releases. Released clients ignore the new field.

| Option, only considered | Why not |
| --- | --- |
| Activate automatically when the last node is upgraded, as etcd does | The last member to upgrade would end everybody's way back, possibly by accident |
| A vote in each log | Seven separate decisions, and gateways and operators are in none |
| Two phases, in which each node first promises durably not to go back | It closes one race: a node that goes back between the check and the manifest's arrival. That node now exits with a message and loses nothing, whereas a promise needs an abort protocol |

**A region follows a frame of a later version.** Regions get the manifest at different times, tens of seconds apart if
the command dies and gossip has to spread it. A message of the new version must not enter an entry of the old one,
whose rules would misread it.

| Option | Outcome |
| --- | --- |
| Hold the frames until the manifest arrives | Considered. The sender's shifts time out meanwhile |
| Activate at a wall-clock time in the manifest | Considered. Clocks differ, and a region may lack the manifest at that time |
| Put the version in the log's `Configuration` | The first plan. It ties the version to a manifest revision, which a region that follows a frame does not have |
| **The frame carries its log's version, and the receiver's next entry has at least that** | Chosen. One byte, and no pause. It trusts other regions' replicas, as the commit protocol does. A version that the release does not speak is refused |

A leader's version is the maximum of its log's, its manifest's and its peers' frames', so a successor without the manifest does
not return to the old one.

**A handshake tells a node's version.** `member list`, the dashboard and the activation offer many versions by ALPN on the
manifest port, and the node selects its newest. The certificate authenticates the answer, and the caller needs no
credential, which the dashboard does not have. A call on that port would also return the release's name, but needs a
certificate. So two releases with the same cluster version look alike there; `cerise_build_info` tells them apart.

Nodes already refused 0.1.0 and 0.2.0 at the handshake, so the only older wire code left to delete was Raft's refusal of
other message versions.

## Evidence
The test's next release changes the request record in entries, the message record in frames, the snapshot and the
operator's share. Its rule is a register that Python sets and the kernels apply: a patched kernel would be closer to a real
release, but compiling all kernels took 108 s on a busy machine, longer than the whole test.

Three planted faults were each caught:

| Fault | Caught by |
| --- | --- |
| The next release writes its snapshots before activation | The machine that goes back cannot start |
| It applies its rule before activation | 300 MW granted instead of 400 |
| A leader ignores the version of frames | The simulation, with each of three seeds |

One run with training (four regions, 37 nodes, 500 requests a second, a round every 2 s) rolled every node and activated
after 117 s. It had no violation, and published 94 rounds in 200 s. The machine was overloaded, so its times say nothing.

On the same machine, a roll of the default 30 servers at 1,000 requests a second had no violation and 194 of 160,000 answers late, 187 of
them during the activation command. Two activations alone (20 servers, 3,000 a second) made 3 and 0 late. Adopting the
manifest took each node's loop 2 to 4 ms, and the entry with the new configuration up to 23 ms, as for any revision.
The rest was not traced; all the nodes share one disk and react at once.

A mistake in the patch showed what activation does not protect against. It widened the requests before the leader had
finished reading them, so every leader crashed at its first new entry, with no way back. New-version code first runs
at activation, which is why [Changing a format](../docs/development.md#changing-a-format) asks for a roll under load before a release.

## Further runs at 25,000 a second
On another, slower 32-core machine with nothing else running, in this order, for 135 s each: an upgrade had no late decision, a rolling
restart 8,152 (disturbed), and an upgrade 1,761 (disturbed). None had a violation. The restarts outlasted the load there, so both
activations came after it. With the [earlier pair](measurements-0.3.0.md), these runs show neither that an upgrade is worse than a restart nor that it is not.
