# Recovering a region with one command

## Problem
`cerise node force-recover` needed a disk with a log, so a region that had lost every disk and had no
backup never served again, although its peers stored its shifts. With a backup it took five steps on
three machines, and trusted the administrator that the old machines were gone. Its epoch was only in
the logs, so a node with an old log or none could follow a replaced group.

## Design
The authority signs a manifest revision with `RegionRecovery(region, epoch, founder_id, source)`.
Everything else follows from a node having that revision.

1. The command asks each replica, on its manifest port, which logs it has and where their committed
   entries end. It reads a stopped local replica's directory itself, with the same functions.
2. It has the best copy verified, and then frozen as `data/founder-ID`: hard links to the sealed
   files, and copies of the log segments. For a start from nothing that directory is empty.
3. It signs and publishes the revision.
4. A replica whose epoch is below the manifest's executes itself again. Before it loads its log, it
   renames that log to `raft-before-EPOCH-N`. The one replica that has `founder-ID` truncates it and
   renames it to `raft`. The others write an empty log that already has the new epoch.

## Options

**Who may start the new group.** Only the last was built.

| Option | Assessment |
| --- | --- |
| Any replica with an older disk, as soon as it has the revision | The revision stays in the manifest. Three disks that are wiped a second time, or a founder that is rolled back, would start the same epoch with another history |
| The manifest names the founder | The same, for that node |
| A call after the revision tells one replica to start | The command must survive until then, and cannot tell afterwards whether the call took effect |
| A random ID in a file on the founder, which the revision names | The copy can grow between the plan and the restart, if its group still runs. The recorded starting point is then wrong, and a second use of the file gives other entries at the same index and term |
| The frozen copy is the ID, and a rename consumes it | Chosen. The starting point is exact, a full disk fails in the command and not in the replica, and backups exclude it |

**How a running replica changes its log.**

| Option | Assessment |
| --- | --- |
| Exit, and let systemd restart it | Nothing restarts a node of a local cluster, or one in a terminal |
| Build a new server in the same process | A sealing or merging thread of the old one may still write, by path, into the new directory |
| `execv` | Chosen. It ends every thread, and keeps the process ID, standard input and the POSIX lock |

**What happens to the other replicas' logs.** A committed prefix could stay as a follower's log, and
save a download. But after a rollback two disks of one epoch can differ at the same index and term,
and Raft would not notice. They are set aside instead, and stay candidates for the next recovery. That
also covers a restored backup of an earlier epoch, which a start sets aside, and a founder that dies
before the first commit.

**Which copies are usable.** A copy of an earlier epoch may have decisions after the point at which a
recovery started, and that recovery may have decided otherwise. So its (epoch, index) must not exceed
the starting point of any later epoch. A recovery that started from a rolled-back disk records index
0, since older copies may have forked from it. The epochs of `force-recover`, whose starting points
nobody recorded, enter the manifest in the same way.

**Repeating the command.** It keeps no state. A region with a leader that reports no halted stream,
corrupt file or time that is ahead is left alone, whatever the options. Otherwise a second run would
replace the list of accepted shifts that the first, interrupted one never printed.

**A corrupt sole survivor.** Dropping the corrupt page could revive an older state of a shift.
Cluster version 5 therefore kept only the line changes of such a disk. Now the peers have those too,
so the copy is skipped and kept, and no code reads around the corruption.

## Limits
- The new group's first election needs every slot, as after a forced recovery. The command therefore
  waits for all replicas before it chooses a copy, unless `--from` or `--discard-log` has chosen.
- A disk that was rolled back, stopped and never had a leader again is not known as such, so its index
  is recorded as an ordinary starting point.

## What the checker excuses
Before, a recovery excused lost acceptances, refusals, cancellations and limits, and the control room
stopped changing the region's lines and repeated its changes afterwards. Now it keeps changing them
through the loss, and only reads them back. What remains:

- A refusal that the source made alone. A timeout or a participant's no vote is at a peer. Unless its
  site repeats the request, even an excused refusal must never become an acceptance.
- A `pending` change, and a revocation without an answered acknowledgement, of the last second.

A flexible request can be refused for another region's line from hints alone, and a record does not
show that. So its refusal is always excused.

## What the first runs under load found
Chain of three regions, 300 to 500 requests a second, on four cores.

| Finding | Cause |
| --- | --- |
| 43 exported rows were gone after three losses | All were cancellations that had overtaken their requests. No peer stored them, so a request that was still under way could be accepted after `cancelled`. They now go to a witness |
| The same rows came back with the time of the rebuild | They settle nothing, so the checker compares only their status |
| A restored refusal looked unfounded | It names no line. The checker now asks for a full interval anywhere in its window |
| Runs passed that should have failed | My mistake: losses within 1 s of each other counted as overlapping, which switched the strict checks off. Only losses that really overlap do now |
| Three line changes were lost although the control room had them in force | The region was cut off, and had answered `pending`. The control room took "no interval is pending" for `applied`. It now also reads the change's own record |
| An attestation stayed `pending` for 120 s | By design it lists revocations that are too close to its first call, and the benchmark's slow sites keep producing them. The benchmark stops at such a list |
| 12,326 `rebuilding` rejections without a recovery | The cold start after every replica was killed. They are excused only at the end of a gap in the region's acceptances |

With those changes, 40 losses during partitions, pauses, failovers and mass curtailments of the other
regions gave no violation, in alliances of two, three and four regions. Neither did 17 losses in which
the command, or two at once, was killed one to four times, with a replica killed or wiped in between.

`cerise bench shifts --fault destroy-region --rate 2000 --sites 150 --duration 24` on that chain, one
run each, with all processes on four cores of a shared machine. The time includes two starts of each
replica, since the benchmark starts them before the command.

| `--recover-from` | `recovery_seconds` | Shifts that the recovery accepted |
| --- | --- | --- |
| `empty` | 10.5 | 36 |
| `backup` | 8.9 | 36 |
| `survivor` | 9.8 | 34 |

## Details for maintainers

**Repeats and unusable copies.**

- You can interrupt and repeat it. It leaves a region with a working leader alone, and lists those shifts again.
- It skips a copy that is corrupt, whose time is ahead, or that extends past the starting point of an earlier recovery.
