# A healthy majority keeps deciding

## Problem
Tests of release 0.2.0 on real processes found four faults in consensus. The random simulations had missed
them, because they heal every fault before they require progress.

| Execution | Result | Cause |
| --- | --- | --- |
| One follower's disk hangs, and the other is paused for 0.3 s | The region stops for good | The leader took "unfit to lead" for a planned stop and fenced the paused member. Only the hung disk could commit that fence or the `Rejoin` |
| A busy leader is paused for 3 s | Its successor is sometimes deposed | The old leader found its write stalled and appended a fence. The successor obeyed a `NonceSuperseded` that rested on this uncommitted entry |
| A node is copied again from the output of `cerise init`, and `cerise node resume` follows | A committed entry is lost | The copy's empty disk was established |
| A copy of a running node starts, and another member stops | No leader, even after the copy stops | The two processes replaced each other's connections and nonces, and a bare majority can commit no `Rejoin` |

## Fencing
| Option | Outcome |
| --- | --- |
| **A disk fault triggers no fence** | Chosen. A follower now reports `is_stopping` apart from its fitness |
| Remove the planned-stop trigger too | Considered. A restart within 30 s of another machine's power loss would then need an operator, which 0.2.0 does not |
| **That trigger needs 1 s of silence, not 0.18 s** | Chosen. A shorter silence is a stall, and the stalled member must be able to replace the stopped one |
| **Commit an empty entry before each fence** | Chosen. The 30 s trigger had the same fault: a pause of that length beside a hung disk. One rule covers a hung or full disk on either member, and a deposed leader |
| A member with a stalled disk stops answering | Considered. It costs an election when the other follower pauses, and does nothing about a deposed leader |
| Withdraw a fence that does not commit | Considered. A follower could hold the fence without its withdrawal, learn a later commit index, and rely on it |

**Safety.** What a fence proves depends only on its commit and on the readmission rules
([second-restart.md](second-restart.md)), which are unchanged. These changes only make fences rarer and later.

## Superseded nonces
A member now ignores `NonceSuperseded` if its own last entry has a later term than the sender's. The message
carries that term in its header, so the encoding is unchanged. Only votes and acknowledgements of a superseded
process are discarded; before, everything but its appends was. Otherwise a member with an uncommitted fence would
discard the vote requests and snapshot offers of the leader that it has to follow, which no longer yields.

Obeying only committed supersessions was considered. After both other members restart, neither knows the commit
index, so a fenced process would never be told.

**Safety.** Neither the message nor the discarding ever carried safety: the network may lose the first, and
compaction forgets the superseded nonces. A request that is no longer discarded meets plain Raft's term and log checks.
Counting is decided elsewhere, and unchanged: `tally_votes` and `_admit_member` count a process only if the counter's
own log admits its nonce, and a recovering one only after its `Rejoin` has committed or an election that may use
recovering voters has listed it. A superseded candidate gets a vote only with a log at least as current as the voter's.
If the superseding entry is committed and the voter has it, that log has it too, and the candidate does not count itself.

## New disks
`cerise init` now gives a disk the state `NEW`. It counts only in a unanimous election whose candidate has an empty log,
so that every log is empty. It becomes established with a vote for an empty log, or by a recovery.

**Safety.** A recovering member requests votes only after a won pre-vote, and grants only a request that names its nonce. So
a `NEW` disk that votes for an empty log has existed since a time at which nothing was committed, and has lost nothing.
A later copy never sees such a request, and is treated like a wiped disk. If a majority is copied again and the
remaining logs are empty too, the group starts anew: that is a loss of a majority which no member can see.

| Option | Outcome |
| --- | --- |
| No marker: any unanimous election among empty logs wins | Considered. Three wiped disks would found an empty region without a forced recovery |
| An empty log is not established, with no stored state | Considered. A copy that has caught up in part and restarts would count again |
| Become established only with the first entry | Considered. A power loss after the winner's first write would leave one established disk and no possible election. A test cuts the power at 60 times during the first election |

The cost: a group's first start needs every member, since `cerise node resume` refuses new disks. The stored state
raises the segment version to 2, because 0.2.0 would take it for damage.

## Two processes with one identity
The first connection now keeps its slot. A member reconnects only after closing its connection, so if that one still
answers a call, the new one is a second process. It is refused, and both are told. The incumbent is never superseded,
so the region keeps deciding while the copy runs. A connection without keepalives for 1 s is replaced unprobed;
a first version probed it too, which would have delayed reconnections after a partition by 1.5 s (by reading).

Making the refused process exit was considered: after a restart of the original, the copy is the incumbent.
Safety does not depend on any of this, as each process has its own nonce.

## Smaller faults
- With five members, two survivors of a failed `resume` renewed each other's vouching with every pre-vote. A request now
  carries the vouching's age.
- On a loop device with 16 KiB sectors, 4 KiB direct writes fail. The log now uses the page cache where the file
  system's blocks exceed 4 KiB. Aligning every write to 16 KiB (considered) would quadruple small writes on all disks.

## Liveness mode
After TigerBeetle's. Each run picks a majority of every group, whose processes get only faults that they survive.
The others get any fault, and one that lasts. Then only the majority is healed, and it must commit, or in the reservation
simulator accept a shift between every two regions. Then the rest returns, and no term may rise.

The first version found neither the old fencing rule nor a missing pre-vote in 40 seeds. Random pauses were too short,
so one member of each majority is now paused for 0.45 s. And the undoing of earlier faults also undid the lasting ones.

On release 0.2.0 the mode fails 9 of 200 seeds for lack of progress. The suite plants that release's fencing rule in both
simulators, and a missing pre-vote, which the check on returning members catches. The deposed successor is a race, so it is
scripted: 2 of 10 seeds fail on 0.2.0, and a second script forces the uncommitted fence.

With the changes, these seeds from 500,000 on passed: 4,000 `liveness`, 300 `reservations-liveness`, 3,000 `fencing` and
3,000 `raft`. Every second wiped disk in them is a copy of the initial one. None of the 4,900 returns needed the exemption below.

## On real processes
Two regions on one busy machine, one run each. The faulty disks were loop devices with ext4.

| Case | 0.2.0 | Now |
| --- | --- | --- |
| A follower's file system is frozen, and the other follower is paused for 0.3 s | 0 of 3 later requests accepted | 3 of 3 |
| The same with a full file system | Not run | 3 of 3 |
| The leader is paused for 2 s under load, 20 times | 4 elections after it resumed | 0 |
| `cerise node resume` beside a disk copied again from `cerise init` | Resumes without the accepted shift's replicas | Refused; the shift is found once the third member starts |
| A copy of replica 0 runs, and replica 2 stops | Not run again | Accepted; all four processes name the duplicate |
| Five members: a `resume` fails, and is repeated once a majority runs | Fails again | Resumes |
| 16 KiB sectors | The node exits with `EINVAL` | Accepted, and found after a kill of all replicas |

## Remaining limits
- Two later entries cover [a restart beside a hung disk](bugs/replication/hung-disk-blocks-rejoin.md) and
  [a stall during a planned stop](bugs/replication/stall-during-planned-stop.md).
- A disk that hangs between the empty entry and the fence still stops the region, like one that hangs just after it.
- A vouching's age omits the time that a request waits for a paused receiver.
- Nobody connects to a copy of the last slot, so it is harmless but not named.
- A member that entered a term just before it was cut off costs one election when it returns. The liveness mode exempts this case.
