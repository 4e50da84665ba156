# Learners, and moving a replica

## Problem
A replica could only be replaced: its key was revoked, and a new machine then fetched the whole store. For that time the region had two copies and two votes,
and a leader that failed meanwhile stopped it.

## Decisions
- **A learner is a slot above the members'.** It is an ordinary follower that stays recovering, so elections, commits and reads needed no new rule. The leader
  keeps it out of the list on which its admissions, fences, check-quorum and handover work. Its acknowledgements go through the same kernel as a voter's.
- **It gets entries once a heartbeat,** by the mechanism that already delays a spare follower: 125 messages a second instead of up to 1,000. A remote standby
  needs only a longer interval there, and a longer timeout of its own.
- **The manifest lists learners apart from the nodes.** Clients, gateways and other regions never see one, and releases that do not know the field ignore it.
  A successor's certificate names the learner's slot, so it can endorse no gateway's key and send no stream.
- **The successor takes its slot without a restart.** It reloads its certificate, closes its connections and draws a new incarnation ID.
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

## What remains
The slot has no vote from the retirement until the `Rejoin`. If another replica's disk is wiped in that moment, only one of three is established, and the
region needs `cerise region recover`.

## Evidence
- **Simulator.** 600 seeds of random faults, which also hit the learner, had 3,526 moves and 9,163 reinstatements, and no violation or stall.
  `tests/raft/test_learners.py` removes four rules in turn, and the checker reports each: a learner that counts, one that campaigns, and the two above.
- **Processes.** `cerise bench faults --kind move-and-kill --faults 15`, two regions, 300 requests a second, on 4 cores of a busy machine: no violation.
  Eleven kills cost at most one late decision. The four of another replica while the slot had no vote stopped the region for 3.1 to 4.8 s, until that replica had restarted.
  In three moves without a kill, the slot was without a vote for about 0.2 s, by the logs.

## Wrong guesses
- The first runs had a second of late decisions just after a handover. The benchmark deleted the old directory then, which stalled the shared file system.
- A command that was killed after signing the handover took 30 s when it was repeated. The successor still had the learner's certificate, so nothing could push the
  revision to it. A learner now pulls every second.
