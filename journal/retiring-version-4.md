# Retiring cluster version 4

## Problem
Release 0.4.0 had 101 version conditions in 38 files (a figure from the initial plan). They mixed three things: what a leader
writes while old servers run, what goes over the wire to them, and how an old entry replays. Six known bugs existed only
while version 4 was active. Version 6 was about to add conditions to the same functions.

## Decisions
- **Nodes run versions 5 and 6.** Every condition of a leader, an operator or an aggregator for version 4 is deleted.
- **Replay rules stay,** because a stop takes no snapshot, so the first start after an upgrade replays old entries. The recordings
  of all four releases still give the same messages, answers and exports.
- **Each difference is a predicate** in `config/version_rules.py`. They are plain functions, which `register_jitable` makes callable
  from kernels, so operators and commands use them without importing Numba. The module imports nothing. The cost is that an
  edit recompiles a region's kernels, which took 83 s on one core.
- **`log_version` and `entry_version` differ now.** The first is at least 5, and says what a leader sends. The second can be lower,
  and selects rules. With one value, raising the minimum would have hidden the step from 4 to 5, which inherits undecided holds.
- **`reservations/legacy/` is not only history.** The first leader after a version 4 entry still inherits its holds, since a site may
  run a shift whose last vote the stop lost. The simulator therefore writes version 4 until a first leader is replaced.

## Activation while stopped
A manifest of 0.1.0 to 0.3.0 names version 4, under which no node starts any more.

| Option | Result |
| --- | --- |
| Read version 4 as 5 (considered only) | Needs no command, but a machine that was not upgraded would run beside nodes that write what it cannot read. Only a signed revision makes it exit |
| Activate the newest version offline (considered only) | One command less. But stopped nodes cannot show that they speak it, and the step from 5 to 6 would have a second, rarely used path |
| Activate the minimum offline | Chosen. A node of 0.4.0 also runs the result, and the ordinary activation follows |

The command still asks every node, and refuses while one of an earlier release answers. The authority's other commands accept
an old manifest, so that expired certificates can be renewed first. Stopped nodes cannot gossip, so each machine installs the revision.

## Checks on real processes
`cerise bench shifts --servers PREVIOUS --fault rolling-upgrade --upgrade-to . --flexible` from 0.4.0, with three regions on 4 cores of a busy machine.
One run each, so the late counts say little. None had a violation or an unresolved request.

| Requests a second | Nodes | Version 6 active after | Requests | Late |
| --- | --- | --- | --- | --- |
| 4,000 | 15 | 46 s of 100 | 400,000 | 671, in three periods of at most 0.2 s |
| 300, with rounds | 30 | 141 s of 170 | 51,000 | 113 |

Two further paths ran once by hand. A region that 0.4.0 had recovered by force kept its epoch, limit and unconfirmed line through the upgrade, and
through a later recovery from empty disks. A backup of 0.3.0 was recovered under version 6 with every booking and a later limit, and with its lines unconfirmed.

## What went wrong
- The repair scan for routeless rows lost its version condition, which is right, since its directives enter version 5 entries. Seven
  tests failed, because they use the real leader code to build a version 4 state. They now turn the scan off for that part.
- The simulated rounds had silently run under version 4, the default of a manifest that names none. They now run the newest.
- Clock frames of 0.4.0 carry the default `log_version`, 4. Refusing frames below the minimum would have broken the rolling upgrade.

## Bugs that ended with the version
| Bug | Why it cannot occur |
| --- | --- |
| A rebuild ends the base of a refused replacement | No rebuild runs under version 4 |
| A transit export misses a backlog of 0.3.0 | Every peer sends `StreamProgress` |
| The command line of 0.3.0 misreads a `pending` closure | Only that release's text is wrong. The upgrade replaces it |
| A routeless revocation stays unsettled | Only a version 4 rebuild creates such a row. The scan repairs stored ones within retention |
| A row of format 1 gets a participant's times | Such rows expire with retention after an upgrade from 0.1.0 |
| A recovery from a version 4 disk omits an ending from a peer's totals | It needs such a disk, and a peer that was cut off beyond retention. The upgrade ends with new backups. **Older backups still open, and still have this gap** |

## A test that had only ever run version 4

The round log's random simulation used the lowest cluster version, so it first ran version 5 when that became the lowest. 13 of 150 seeds then reopened or dropped an aborted round.
The first guess, the new slew limit of the log clock, was wrong. A leader may follow its wall clock 1 s ahead, and the next leader discarded rounds that were over one period ahead,
which in that test is 0.5 s. The tolerance is now that second plus one period, and all 150 seeds pass. A default period of 5 minutes was never affected.

## Details for maintainers

**Entries before version 5.** A region's entry before version 5 records no commit index, so a recovery from such a disk applies it whole, and lets the other regions' records
replace what never committed. The first leader after such an entry times out no undecided shift, which its site may already run.
