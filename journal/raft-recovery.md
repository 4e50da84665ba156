# Recovery from old, empty and damaged disks

## Problem
Raft assumes that a disk remembers. Ours may be wiped, restored from an old copy or damaged, and a
member cannot detect the second case. The rules in `docs/replication.md` come from the initial plan, which
reports a randomized model of the voting and `Rejoin` rules. This entry records what implementing
them decided and what the simulator found.

## Decisions
- **Counting is strict.** A vote or acknowledgement counts only if its nonce is the latest that the
  receiver's log lists for that slot. The leader appends a `Rejoin` for any nonce it has not seen,
  which also covers a unanimous winner whose first entry was overwritten.
- **A superseded member is told so.** Letting it notice the later `Rejoin` in its own log (considered
  only) can deadlock: the leader ignores its answers, so it never receives that entry.
- **Damage is moved aside, not deleted.** An application that refuses a snapshot, say after a
  downgrade, would otherwise erase all three copies. Now the group merely has no leader.
- **Forced recovery only waives the majority of established disks.** The ordinary unanimous election
  does the rest. A member with a log of an older epoch exits instead of discarding it, since it may
  hold the entries that were given up. Epochs are seconds since 2025: with a counter, two recoveries
  from one backup would share an epoch. The cost is that every slot must run before the group serves.
- **Votes are still synced** before they are sent. Since every start is recovering, that may be
  redundant, but it was not proved, and it costs one sync per failover.

## Showing that the checks can fail
Each trap runs twice, once with the real rules and once with the rule removed, where the checker must
report a safety violation.

| Execution | Rule removed |
| --- | --- |
| A paused leader brings back a wiped member | Recovering members do not count toward commits |
| A wiped candidate receives its old votes | A vote echoes the candidate's nonce |
| A wiped voter receives a delayed request | A recovering voter grants only its own nonce |
| Of five, a restored voter campaigns with the other two | A recovering candidate needs every vote |
| Two wiped disks and an old one are unanimous | A majority of the disks is established |

Ten more planted bugs are caught within the 84 random seeds of the test suite, by the safety or the
progress checks. Two others are scripted: Figure 8 of the Raft paper, and a replay that keeps
overwritten entries, which those seeds caught only until an unrelated change altered the runs. Counting recovering votes took random
testing about 13 s of seeds to catch, against milliseconds for the script.

## Bugs found
- **A snapshot ahead of the log was taken for damage** (2 of 12,000 seeds, as a lack of progress). A
  follower applies committed entries before its own write is durable, so after a power cut its
  snapshot can be of a later term than its log. It marked its disk unverified; with one really lost
  disk beside it, no election could succeed. It now adopts the snapshot's term.
- **A member whose log was wholly damaged forgot its epoch** (found by reading), and would have exited
  at every start after a forced recovery. The snapshot manifest now records the epoch.
- **A stopping leader waited for a successor that could not exist** when the whole group stopped,
  which made `cerise cluster stop` take 6 s. It now waits only while a majority is connected.

## Details for maintainers

**Admissions and elections while members recover.** If the third member of three does not write the `Rejoin` within the disk stall time, its confirmation of the leader's term replaces the commit. That
needs no write. Beside a fence, in a group of five, or if the leader has changed since that disk hung, an election admits the member instead.

Votes and acknowledgements carry the incarnation ID, and count only while it is the member's latest. So a delayed message from an earlier process has no effect.

If too many members are recovering to form a majority, other rules elect the leader:

| Situation | A candidate wins with |
| --- | --- |
| The first start | Every vote, if all logs are empty and most disks are newly initialized |
| After a power loss | Every vote, if most disks are *established*: in use, and not wiped, corrupted or restored since |
| A disk has hung for the disk stall time | Every vote, if most are on disk and most disks are established. That member votes in memory |
| After `cerise node resume` | A majority of established disks. Beside a fence, all that were attested |
| One of three or two of five are fenced, and another restarts | The votes of all unfenced members |
| A member is absent while an unfenced one catches up | A majority with the latter's vote, if its `Rejoin` is committed. Commits wait until it has caught up |
| As many are fenced, and another has made a planned stop | A fenced member's vote in its place, if that disk is established and needs no snapshot. That ends its fence |
