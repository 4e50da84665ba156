# Restarting a member while another is down

## Problem
Every start is recovering, because a member cannot tell that its disk is an old copy. With one of three
members dead, restarting a second left one vote that counted, and the region stayed down until the first
returned. After a power loss, one machine that stayed down did the same. The only way out was a forced
recovery, which discards two disks.

## Options
| Option | Outcome |
| --- | --- |
| Trust a disk after a clean stop | Considered. A copy of a cleanly stopped disk looks the same |
| **Fence the absent member** | Chosen for a second restart. After the fence commits, every commit needs both others, so either one that has not restarted holds everything. With five members that does not follow |
| Let the survivor commit the other's `Rejoin` alone | Considered. A delayed message makes each of two live members think itself the survivor |
| Let the restarted member vote without comparing logs | Considered. Unnecessary: whichever of the two has the longer log can win, since the survivor's vote certifies it. No commit rule changes |
| Store the fence's commit on disk, so that both may restart | Considered. It changes the log's format, and is unsafe once an operator has resumed with the fenced member |
| Ask the other regions how far the log went | Considered. They hear nothing of limit changes, refusals or a cancellation's first step. A lost limit overloads a line, so each change would have to wait for another region |
| **An operator vouches for the running disks** | Chosen for a power loss. Two restarted members cannot distinguish it from "A is an old copy, B lagged, C is down". The vouching names their nonces, so it ends with their processes |

A fenced member that returns cannot replace another that has just failed. That costs nothing if its
process ended, since it returns recovering anyway, so a connection reset fences it after 0.18 s. A silent
one may only be cut off, and gets 30 s. [healthy-majority.md](healthy-majority.md) later narrowed the triggers.

## Rules, and the executions that need them
`tests/raft/test_fencing.py` runs each execution with the real rules, and again without the rule, where
the checker must report a lost entry.

| Rule | Execution without it |
| --- | --- |
| The fence must be known to be committed | The other two elect a leader and overwrite it |
| A restarted member proves nothing | Its old copy holds a fence that has ended |
| An uncommitted `Rejoin` ends the fence | It commits unnoticed |
| No election ends a fence that a voter relies on | A unanimous winner commits with the fenced member, and the voter never gets its first entry |
| After a vote that named no fence, a member names none until it holds an entry of that term | It learns of the fence's commit from that same winner |
| The leader stops counting the member, and readmits only a recovering incarnation that holds the fence | Compaction forgets the retired nonce, so an old answer would count before its `Rejoin` commits |
| A fenced candidate cannot win, by a majority or by the two others' votes | It counts its own log toward commits |

All but the last half of the last rule came from reasoning. That one was a bug in the first version, which
seed 198 of 1,500 random runs with frequent fencing found. The 2,000 general runs before them had missed it.
After the fix, 40,000 such runs, with 28,199 elections that needed a fence or an operator, found nothing.

The winner waits for a voter that is still catching up, because an election every 0.2 s would disturb its
transfer. A simulation of whole regions then found one down for good: the winner's snapshot was damaged, and
the third member, which had returned, could not rejoin without a commit. The wait now ends once every member
answers.

A review by another model found that a member cut off just after the command kept its vouching, and passed it on
minutes later, when the absent member was running again. A member with an entry of a later term now ignores it,
and it expires after 10 s.

## Five members
With two of five down, a restart of a third stopped the group until `cerise node resume`. One fence proves nothing there, but two do: every commit
then needs all three others. So the proof now takes `member_count // 2` committed fences, and the election rule is unchanged.

| Option | Outcome |
| --- | --- |
| Fence both in one entry (considered) | If the second to die is the leader, its successor no longer knows that the first has ended, and waits 30 s |
| **Fence each member whose process ends, and silent ones only once a bare majority is left** | Chosen. One silent member of five costs nothing, so it keeps its vote |
| Require two voters that name the fences, so that two of three can end them (considered) | A fenced member could then replace a crashed one without a command. It needs a second kind of vote, and a failed election would use up the proof |

`tests/raft/test_fencing_of_five.py` has an execution that loses an entry without each of these rules:

| Rule | Execution without it |
| --- | --- |
| One fence of five proves nothing | Three others commit without the voter, and two of them lose their disks |
| The election that replaces a stopped member also fences it | The winner commits with that member and the readmitted one, while the third voter still relies on the fences |
| Beside a fence, a resumption needs the vote of every attested member | One that missed the election goes on relying on the fences |

My first version missed two processes that end together, one of them the leader. Followers exchange no Raft messages, so the successor took the other's reset for
a timeout. The connection's keepalives now decide that. `--scenario fencing-five` passed 1,500 seeds, with 636 elections that needed a fence or an administrator.

## A hung disk beside a fence
I had expected this to need a new message, since the leader cannot tell whether the hung member has the `Rejoin` in memory. But a member's reliance on a fence
is itself only in memory, and a vote already reports it. So a leader whose `Rejoin` is overdue steps down, a member with a stalled disk names no fence in its
[in-memory vote](bugs/replication/hung-disk-blocks-rejoin.md), and the existing unanimous election admits the fenced member.

## A planned stop without a leader
A stopping member never campaigned. If the other one ran only 20 ms between stalls of 150 ms, it never reached its own timeout, and the stop gave up after 1 s.
Waiting longer (considered) would delay every stop of a whole group. The stopping member now campaigns after 0.2 s without a leader, and leads until the fence.

## Details for maintainers

**When a member is fenced.** **Fencing** lets a member restart while one of three, or two of five, are down (reasons). The leader commits an entry that excludes an absent member, 0.2 s after its
process ends. If only a majority is left, it also does so after 30 s of silence, or after 1 s if another member gets SIGTERM, which waits up to 5 s for that.
With the aggregators' heartbeats, the shortest of these times is up to 2 s. Every later commit needs all others, so each that has not restarted holds every committed entry. A fenced member
rejoins by itself once it has caught up.
