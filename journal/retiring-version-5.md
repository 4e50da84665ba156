# Retiring cluster version 5

## Problem
Version 7 was added while nodes still ran 5, so they spoke three versions. [The last retirement](retiring-version-4.md) gave the pattern.

## Decisions
- **Nodes run versions 6 and 7.** Deleted: the writers of MessagePack entries, stream frames and Appends, the version 5 snapshot and configuration, a line change's
  marker check, the forced recovery of a region with its salvage of line changes, gateways without a lease, the model server's wait without attestations, and the suspended block unit.
- **Replay rules stay.** The recordings of all five releases give the same messages, answers and exports.
- **The simulator still writes versions 4 and 5,** with the former encoders in `tests/reservations/old_formats.py`. So the rules under which stored logs replay keep their random scenarios.
- **A manifest of version 4 or 5 gets version 6 from `member activate --offline`.** The command needed no change.

## What looks like version 5 code, and stays
| Code | Why |
| --- | --- |
| The reader of MessagePack stream frames | Release 0.5.0 chooses the frame by its log, not by the manifest. A region of that release that is new, or was recovered from an empty or old disk, sends them under version 6 until its first entry |
| The encoder of one empty version 5 entry | A recovery from an old backup ends the copy with it. In version 6 (considered only), that entry would convert the state in the lost epoch |
| Commit records, and a snapshot's audit trail without a line image | They follow the last entry's version, which is 5 or lower until the first new entry is applied. `log_version` is then already 6 |
| Packed Raft segments | Offline commands write them, and a stored segment is continued |
| The authority's refusals of features of version 6, and the client's trust without proofs | These commands still open a manifest of version 4 or 5, which an earlier release may be running |
| The checker's rules for version 5 | It reads the stored records of earlier runs |

## The step from 4 to 6
No release had taken it: 0.5.0 went through 5. One entry now inherits the undecided holds and starts version 6. The scripted cases of `test_early_responses.py`
and its random scenario run with both steps. Its planted bugs run only with 5, since version 6 masks three of them and turns a fourth into a stall.

## Checks on real processes
`tests/compatibility/test_upgrade.py` upgrades stopped alliances of 0.1.0 to 0.3.0, whose manifests name version 4. `test_upgrade_from_version_5.py` upgrades one in which 0.5.0 has
recovered regions by force under version 5. It keeps its shifts, epochs and unconfirmed lines, and a backup from before the upgrade serves in a later recovery.

`cerise bench shifts --servers PREVIOUS --fault rolling-upgrade --upgrade-to . --flexible` from 0.5.0 ran twice, with three regions and 1,000 requests a second on 5 cores
of an overloaded machine. Neither run had a violation or an unresolved request. In the first, tests shared those cores, and 17,913 of 120,000 requests were late. In the second, version 7 was
active after 53 s of 90, and 3,566 of 90,000 were late. There was no run without the upgrade, so these counts say nothing of its cost.

## What went wrong
- The first version of that test stopped the alliance during a rebuild. After the upgrade the other regions awaited `cerise node resume`, as after any restart during a recovery
  under version 6, and their status said so. The manual now says to finish a recovery first.
- Simulated logs of version 5 made no progress, because they have no receipts and every line change stayed `pending`. The marker check moved to the simulator.
  A real leader cannot be in that state, since the entry with the change is of version 6.
- The next-version example used the version 5 encoder as its new format, and the gateway's benchmark ran version 5 to need no lease. Each now has its own few lines.
