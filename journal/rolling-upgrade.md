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

## Details for maintainers

**The fields of cluster version 6.** Version 6 adds these:

| Subject | Format |
| --- | --- |
| Manifest | `recoveries` has each recovery's `region_index`, `epoch`, `founder_id`, `source_epoch`, `source_index` and `is_promotion`. `standbys` has the nodes with `is_standby`. `learners` has nodes whose `index` is a learner's slot, and `moves` each move's `replica_name`, `successor_name`, `address` and `is_retired`. `growths` has each growth's `region_index`, `old_replica_count` and `phase`, and the log its counts |
| Time of the hold | A prepare and a report of kind 56 have it, and an unaccepted row keeps it in `acceptance_offset_ms`. A recovery revokes an undecided shift without it |
| Recovery | `Configuration` has `epochs` and `max_vote_delay_ms`, and a snapshot further registers and `recovered_acceptances`. A marker of kind 67 has the reason `rebuilding` if its sender had lost entries |
| Protected outcomes | A stream chunk has `applied_sequence`, an entry `responsive_peers`, and a snapshot `unprotected`. Message kind 39 carries an outcome to a witness, or a refusal to a participant after a recovery, and command kind 24 replaces the witness. In a row's `counts_for_site`, 2 marks a protected outcome, and 3 plus a region's index its witness |
| Line settings | Messages of kind 69 carry them and their receipts as MessagePack (`reservations/state/line_replication.py`). Byte 30 is the kind, and byte 31 the number of payload bytes among the other 46. A payload ends with the first message that is not full. A snapshot has every region's settings in `lines`, instead of `change_records`. Both list the IDs that have left an audit trail as 8-byte BLAKE2b digests |
| Watermarks | Message kinds 70 and 71 have a timestamp in `id_high` and its epoch in `id_low`. A log sends kind 70 in its first entry of each 1,000 ms |
| Cold start | Command kinds 29 to 31, bit 10 of an undecided row's `awaited_mask`, `cold_region_count` in a snapshot, and `region_count` in a stream frame |
| `quota` and `capacity` votes | On a flexible shift, `granted_kw` has how many earlier and later starts the vote excludes, in 16 bits each. A snapshot keeps them in `quota_refusals` |
| Overlaps | A replaced row has the power in `tag`, and the window in `limiting_interval`. Message kind 65 with flag 4 carries both (`reservations/table/overlaps.py`), and kind 37 the replacement's booking. Totals have the reason 64. Earlier replacements have 0 |
| Interfaces | The topology and `Configuration` have `interfaces`. Interface `i` is direction 253 - `i` in changes, filters and hints. The top byte of a `limiting_interval` names it, and a row's flag 32 marks an attestation of the entering line |
| Sinks | A sink is direction 256 plus its number. Bytes 8 and 9 of a stored or streamed route are the number's complement. Line settings have `sinks` and prices, and a snapshot `sink_counters` |
| Round log snapshot | The fault search has `candidates` |
| Key committee | Only with over 18 operators: a key's context ends with `non_holders`, its certificate has `tag_seeds`, its summary `non_holder_indexes`, and a proposal `recipient_keys`. A chunk's mask indexes all members |
| Ledger of a block alliance | `conversion_round`. Only its encrypted copy has version 3 |

Release 0.4.0 ignores the other new fields: `upload_delay_seconds` in the manifest, `reason_counts` and `has_lease` in a gateway's health, `has_lease` and `start_id` in a pull's reply,
the wall clocks beside a stream frame's running clock, `supports_watch`, `ShiftPage.overlaps` and `RouteTotal.overlap_mwh`.

**Which version selects a change.**

| What changes | Select it by |
| --- | --- |
| A region's rule | The register `entry_version`, which in a stored log can be below the minimum. Never the manifest, which replicas get at different times |
| A log entry | The `version` in its header, which is `Batch.format_version` |
| A snapshot, sealed file or stream frame | `StateMachine.log_version`, or the received frame's `log_version` |
| The round log | `LogState.entry_version` |
| What operators sign or compute together | The version of the entry that opened the round |
| A gateway's frame, a Raft message, another file | `Alliance.active_version` |
| A setting | `config/added_settings.py` |

Each log activates at its own moment, which has three consequences:

- Old messages stay in outboxes and logs. Give a changed message a new `kind`, and keep the old kind and old hints readable.
- A gateway or operator can be ahead of a log or behind it. Give a changed frame or call a new number, and accept both.
  A leader that gets the new one calls `raise_version`.
- A shift or round can span the activation. A new rule must not refuse a shift whose site was already told `accepted`.

Version 6 also adds `second_fenced_slot` to a vote, `max_model_round` to a restart attestation, `gateway_revision` to a key proof and `round_offset_days` to the training settings. Release 0.4.0 ignores `action` in a replica's status.
