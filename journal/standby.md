# A standby in another region

## Problem
A recovery needed every replica of the region to run, and a second one to download the store before the first commit. After the loss of a data center that means new machines,
and a rebuild from an empty disk. The target was that a region with 30 million stored shifts serves within 10 s of the command.

## Options
| Option | Result |
| --- | --- |
| The standby only seeds three replicas | Only considered. It needs new machines first, and a download before the first commit: 25 to 65 s below |
| Three replicas on the standby's machine, from hard links | Only considered. One unit would have to start several processes with keys of their own, and three moves would follow |
| The initial plan: a group of one that [grows to three](learners.md#what-remains) | Only considered. The standby would keep a member's slot in another region, and its old disk would elect itself |
| **It commits alone from outside the members, and hands the log back** | Chosen. Elections and fences needed no new rule, and it is a standby again afterwards |

## Decisions
- **The permit is in memory.** The recovery's `founder_id` is a random ID of the standby's process. So it is promoted without a restart or a read of its disk, and after a restart
  it is a learner. The administrator then repeats the command, and the other regions resend what the last entries held.
- **While it commits alone, the members are learners.** Their disks are not established, so they win no election. One entry then admits them all, and ends the sole vote.
  With one entry for each member (only reasoned), one could rely on a fence from the old epoch that the others have ended.
- **That entry is no cold start,** although it admits every member: no restarted disk was trusted. It also lists the standby's slot, which tells the two apart.
- **All members must catch up,** not most. Two established disks of three would not survive a power loss and one lost disk.
- **A process that adopts an epoch draws a new incarnation ID.** The new log may begin with its `Rejoin` of the old epoch.
- **A standby looks for a fork.** It has no vote, so members that were all rolled back elect a leader without its committed entries. It compares terms and times of those entries,
  and requires its log to admit the leader. A fork escapes both only if the standby was away while the group reused the same terms and then restarted its leader.
- **It has a gateway,** since the region's own are lost with it. That takes the index after theirs, because the leader's tables are dense. Clients know it in advance, and use it only while no other works.
  The manifest stores both nodes apart from `nodes`, since old clients would send a share of their requests across regions.
- **Gateways also renew their [leases](gateway-leases.md) in the standby's region.** Every region stores each revocation, so its majority is as good as their own. Counting the standby
  itself (only considered) would have made it a part of every `token revoke`. Key proofs needed nothing: a client already asks another region.
- **While it serves alone, it stands in for its region's majority in `token revoke`.** The members get no lease until the handback has established their disks, so they catch up after
  every revocation that was confirmed without them. Skipping a promoted region by the manifest alone (only considered) is wrong, because the manifest does not record the handback.
  Old replicas behind a partition look like lost ones and can still renew their gateway's lease. A recovery already requires that they are stopped.
- **Other regions learn the standby's slot from its frames,** and connect to it only once the manifest has promoted it.

## Evidence
**Time.** `python -m benchmarks.promotion --stored 37000000 --duration 90` on 7bcacfc1: two regions 30 ms apart, 2,000 requests a second, at the lowest priority on 32 cores with a load average near 60.
The lost nodes' ports drop connection attempts. The histories of all trials had no violation.

| Stored shifts | First acceptance after the command's start | Handback after the replicas' start | Longest gap meanwhile |
| --- | --- | --- | --- |
| 34.2 million | 3.7, 3.4, 4.1 s | 25, 65, 32 s | 0.10, 0.11, 0.11 s |
| 26.1 million, on e42486fb | 3.5, 5.3, 3.4 s | 35, 40, 53 s | 0.11, 0.12, 0.93 s |
| 1 million, before both fixes below | 3.6, 3.7 s | 9, 11 s | 2.1, 3.5 s |

About 2 s of that are two timeouts for the lost machines, and about 1.3 s the command's imports. Replicas that are only frozen accept connections, which raises those timeouts
to 7 s. The command then returned after 15 s.

**Cost.** At 4,000 requests a second, the leaders used 0.19 to 0.24 cores with their standbys running, and 0.21 to 0.25 with them killed, in four alternating periods each. A standby's two processes
used 0.05 to 0.07. Four alternating runs of `cerise bench shifts` had p99 of 50 to 70 ms without standbys, and 55, 76, 82 and 708 ms with them, and a higher median in each pair. That machine was overloaded, and the runs
with standbys have four more processes and share the delay proxies with them. **So the effect on latency is not measured.** It needs a quiet machine.

**Simulator.** 600 seeds of `--scenario promotion` had 2,275 promotions and 1,200 handbacks, and no violation. `tests/raft/test_promotion.py` removes four rules in turn, and a check fails for each.

**Processes.** `cerise bench faults --kind promote-and-kill --faults 16` covered every pair of step and victim, and 20 faults mixed promotions with other recoveries, moves, growths and kills. Neither had a violation.
The suite runs one `promote-standby`, and no `promote-and-kill`. Scripted runs also promoted beside paused replicas that then resumed, restored the standby's disk of an earlier epoch, and rolled back all members.

## Wrong guesses
- The handback took 0.3 s. Check-quorum counted from the promotion, so the standby stepped down before it had named a successor.
- A gap of 2 s whenever replicas returned looked like the proxy's. It was [a bug of every leader](bugs/replication/leader-stops-reading-during-transfer.md).
- A rebooted standby never served. It needs another region's clock reading for its first entry, and readings went to its slot only once it had sent a stream frame. The tests restarted it with its saved clock offset, which hid that until one run killed it before it had saved one.

## What remains
- Each replica downloads the whole store from the standby, also one whose disk survived.
- Clients of 0.4.0, and HTTP clients, do not find the standby's gateway by themselves.
