# Learners: moving a replica, and growing a region

## Problem
A replica could only be replaced: its key was revoked, and a new machine then fetched the whole store. For that time the region had two copies and two votes,
and a leader that failed meanwhile stopped it. A region's replica count was fixed for good.

## Decisions
- **A learner is a slot above the members'.** It is an ordinary follower that stays recovering, so elections, commits and reads needed no new rule. The leader
  keeps it out of the list on which its admissions, fences, check-quorum and handover work. Its acknowledgements go through the same kernel as a voter's.
- **It gets entries once a heartbeat,** by the mechanism that already delays a spare follower: 125 messages a second instead of up to 1,000. A remote standby
  needs only a longer interval there, and a longer timeout of its own.
- **The manifest lists learners apart from the nodes.** Clients, gateways and other regions never see one, and releases that do not know the field ignore it.
  A successor's certificate names the learner's slot, so it can endorse no gateway's key and send no stream.
- **The successor takes its slot without a restart.** It reloads its certificate, and closes its connections.
  A restart (only considered) would leave the slot empty for the seconds that imports, kernels and the replay take.
- **The replica that leaves does not lead.** It is ineligible from the first revision on, so the handover of leadership is a planned one.
- **A successor's lease begins with its slot.** `token revoke` does not count learners, so an earlier lease could lack a confirmed revocation.

## The initial plan was unsafe
It had a caught-up learner take over by `member approve --replace` and an ordinary `Rejoin`. The `Rejoin` is safe. But members adopt a revision at different
times, and `--replace` assumes that the old machine is off, which in a move it is not. The simulator loses a committed entry in two scripted executions:

| Execution | Rule |
| --- | --- |
| The leader has the revision and restarts. It wins unanimously with the successor's vote, and commits with it. The third member lacks the revision and that entry, and is elected by the old process | The old process stores a revision that retires it, and leaves the group, before the revision that hands over the slot is signed |
| The leader and the old replica commit an entry. The successor takes over without it, and the leader returns with an old disk. That is one faulty disk, but no log has the entry | The successor's last durable term and index are at least the retired process's |

If the successor does not get there within 1 s, as when the leader fails just then, the command signs a revision that reinstates the old replica, and starts again.
Otherwise a restarted member would wait for the slot's vote, and the successor for a leader.

Only considered:

| Option | Why not |
| --- | --- |
| The successor inherits the old disk's `established` state | `node resume` counts an established disk as remembering its votes, and the successor never had them |
| The old process votes until the successor's `Rejoin` is committed | Two processes in one slot, which is the first execution above |
| A joint configuration for each move | Slots would change, and with them names, certificates and every table by slot in gateways and other regions |

## The successor continues the incarnation
At first the successor drew a new incarnation ID, and needed a `Rejoin`. Only both other members can commit that, so the loss of one during the handover stopped
the region until it returned: 3.1 to 4.8 s in the benchmark, which restarts it at once, and until a recovery if its disk was gone.

Now the retired process only closes its connections. It reports its ID, term, vote and log position, and the command passes them to the successor's process, which keeps them in memory
for the next revision only. To the group the move is a pause of one member. A reinstated process reconnects without a restart.

| Rule | Without it, in `tests/raft/test_succession.py` |
| --- | --- |
| The successor's durable log is as up to date as the retired one | A committed entry is lost, with no disk fault |
| That includes the entries that the retired process is still writing. The first version reported its durable position | A leader with a slow disk commits an entry after its report, and the entry is lost |
| It inherits the vote | Two leaders in one term |
| The others get the retiring revision first, and take that slot's closed connection for no crash until 2 s after the handover | The slot is fenced after 0.2 s, and needs the `Rejoin` after all |

`cerise bench faults --kind move-and-kill --faults 14`, two regions, 300 requests a second, on 3 cores of a busy machine, had no violation. The four kills of another replica during the handover
left gaps of 0.19 to 0.39 s. 1,000 seeds of random faults had 6,118 such moves and 14,303 reinstatements, and no violation or stall.

The slot is still silent during the handover. Only a joint configuration (see above) would avoid that.

## Growth
The counts are admissions of two slots that no process has, so snapshots, truncation and the log's format carry them unchanged. The initial plan had two entries:
one that admits both learners and starts joint majorities, and one that ends them once every old member has the first. The second stands. The first took three attempts:

| Version | Result |
| --- | --- |
| An ordinary admission | Only reasoned. The new members recover once it is committed, which takes three of five without them. One failure just then stops the group |
| An admission that counts at once, after an empty entry has confirmed the leader, and a rule that counts the new members' votes before they hold it | Safe in 600 seeds, but 4 of them stalled for good. A power loss and one lost disk left two established disks of five, which a group of three would have survived |
| **A `Rejoin` for each learner first, and then the count** | Chosen. It needs neither special rule. 2,000 seeds without a violation or stall. It departs from "learners are never admitted", but an admission alone counts toward nothing |

That a learner can now be recovered needs one more rule: it claims no fence, since commits do not need it.

- **A recovery may start from a copy that precedes the growth,** or from an empty disk in slot 4. So a forced disk takes the member count from the manifest, and its first entry records it.
- **The cold-start flag of an entry depends only on the log,** and the count with which it began. Otherwise a replay after a growth could decide differently.
- **Leases have majorities too,** which the initial plan missed. A revocation on two of three replicas is not on any three of five. The manifest therefore has its own three phases.
  Each is on all five replicas before the next is signed, and before the last the command copies the revocations to all. This is reasoned, and each rule has a unit test.
- **A client with an old manifest counts endorsements among the first three.** A gateway collects a majority of those too, while it reaches one.
- **New replicas are ordinary nodes from the first revision on,** unlike a successor. So joining works unchanged, and gateways and other regions are connected before one can lead.

## What remains
Raft grows from one member to three in the simulator, but no topology has one replica. It must not get one as it is: the founder's disk, rolled back to before the growth, elects itself
alone. A [promoted standby](standby.md) does not use it.

## Evidence
These runs precede the inherited incarnation.

- **Simulator.** 600 seeds of random faults, which also hit the learner, had 3,526 moves and 9,163 reinstatements, and no violation or stall.
  `tests/raft/test_learners.py` removes four rules in turn, and the checker reports each: a learner that counts, one that campaigns, and the two above.
  2,000 seeds of a growth had faults at random times and 3,214 pairs at its steps. `tests/raft/test_growth.py` removes five rules in turn. Four lose safety: the old majority in
  commits, each majority in elections, and the wait for every old member. Without the wait for the learners' recovery the group stalls. No execution was found that needs the exclusion of fences.
- **Processes.** `cerise bench faults --kind move-and-kill --faults 15`, two regions, 300 requests a second, on 4 cores of a busy machine: no violation.
  One fault killed nothing, and was then removed. Ten kills cost at most one late decision. The four of another replica while the slot had no vote stopped the region for 3.1 to 4.8 s, until that replica had restarted.
  In three moves without a kill, the slot was without a vote for about 0.2 s, by the logs.
  Four further moves and two growths at 500 requests a second made no decision late. A move beside ten replicas on those cores made 93 late, in both regions, while the successor was importing.
  Twelve growths with a kill, which covered all eleven pairs of step and victim, had no violation. Their latencies say nothing: 18 processes shared 4 cores at a load average near 100.
  On the final code, 14 moves with a kill had no violation, nor had 12 faults that mixed moves and growths with lost disks, destroyed regions and kills of everything.
  Besides the four stops, four of those 14 had gaps of 0.6 to 1.9 s, which the first run did not. The machine was busy, and they were not traced.

## Wrong guesses
- A move of many small files timed out. The download's window measured only full chunks, so it stayed at one request. It now compares each chunk with the fastest of its size.
- The first runs had a second of late decisions just after a handover. The benchmark deleted the old directory then, which stalled the shared file system.
- A command that was killed after signing the handover took 30 s when it was repeated. The successor still had the learner's certificate, so nothing could push the
  revision to it. A learner now pulls every second.

## Details for maintainers

**The entries of a growth.** A group grows by three kinds of entry. Each count is in force as soon as a log has it:

| Entry | When | Effect |
| --- | --- | --- |
| A `Rejoin` for each of two learners | They have caught up, and every member is healthy and unfenced | Their recovery ends, and their disks are established |
| The member count, as the ID of slot 8 | Both have recovered | Every quorum needs a majority of the old members and one of all. No member is fenced |
| The old member count, as the ID of slot 9 | Every old member has the previous entry | A majority of all suffices. Two old disks now find no third member that has missed the growth |
