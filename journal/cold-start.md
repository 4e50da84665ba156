# Confirming a region's log after a cold start

Superseded in part by [region-loss-simulation.md](region-loss-simulation.md): every peer must confirm, earlier holds await that, and line changes stay `pending`.

## Problem
All disks of a region can be put back to earlier copies, for example snapshots of its virtual machines. They look intact, so the group
elects a leader, and [nothing inside it can tell](bugs/replication/rolled-back-group-looks-intact.md). Peers revealed the loss only once one that had a lost
message was reachable. In a test, a limit of 100 MW was `applied` with north's receipt. After a rollback with north cut off, the region accepted 300 MW to south.

## Rule
After an election that had to trust restarted members, the region rejects requests and grants no line until more than half of its peers
confirm its log. A line change is `applied` once half of them, rounded up, store it. The two sets intersect.

## Decisions
**Which elections.** The plan said "if every voter has restarted". That misses two old disks beside a running member that lags. The rule covers every
election that only unanimity could decide. It exempts four cases:

- A majority that has not restarted proves the log complete, also if the winner has restarted. The first version missed that: a leader that returned
  before the next election won it with the longest log, and stopped its region while a peer was down (1 of 40 runs of ten minority faults; now 0 of 150).
- A fence proves that a running member has every committed entry.
- `cerise node resume` is the administrator's statement that no disk is a copy.
- An empty log is a new region. A copy from before the first start looks the same, but any peer that ever got a message contradicts it
  with the first vote that it sends.

**Where the state is.** The leader can fail before the peers answer, and its successor wins an ordinary election.

| Option | Result |
| --- | --- |
| A flag in each process, passed in votes and appends (considered only) | A member that stayed up has an outdated flag, so flags need terms. It changes two Raft messages |
| A payload in the term's first entry (considered only) | Four other readers of the log decode every payload as a batch |
| Derive it from the first entry, which already lists the admitted members | Chosen. Raft's formats do not change, and the region's snapshot gets one element |

**What confirms.** A heartbeat with matching positions is not enough: a paused leader of the peer can send one long after it was deposed. An echo of
this leader's time (considered only) proves that the frame is recent, but not that its sender still leads. So the leader appends a marker to each stream.
An acknowledgement means that the peer's majority has committed it, and the running hash shows that nothing else came before it.

**Added regions.** A change may have been applied under more regions than the old log knows, and the manifest is on the same old disk. Frames therefore carry the
sender's region count, and the quorum must hold for every count from the log's to the highest known.

**What is served meanwhile.** Limits, closures and quotas, because a control room must be able to curtail, but [only new ones](bugs/limits/rolled-back-region-applies-old-change.md). Lookups, listings and exports would show the old state, so they wait too.

**Other regions' line exports wait too,** as they do for a source that is cut off. An old copy revoked a shift whose cancellation only a witness had, a transit line exported that
ending, and the recovery then replaced it (1 of 330 region-loss seeds). So an unconfirmed leader echoes no peer's time, like a rebuilding one.

**An unconfirmed log releases nothing.** At first it took every line change, the two declarations included, and expired revocations. That had three wrong results in the simulator:

- An operator's acknowledgement of a curtailed base refused its undecided replacement, which the lost entries had accepted.
- A transit line exported that release, since an export waits only for shifts that hold capacity. The recovery then replaced it.
- An attestation read `applied` and freed nothing: the curtailment of an undecided shift waits for the confirmation, so its revocation was later than the attestation.

Now acknowledgements and attestations get the same retryable error as listings, which names the awaited regions, and expiry waits. Refusing limits and closures too (considered only) is a
simpler rule, but a control room could then not curtail while any one region is down. Another region's attestation is still committed, since the shift stays unacknowledged and exports keep waiting for it.

**The override is `cerise node resume`.** It already asks for the same statement, so a new command (considered only) would add nothing.

**Versions.** Under version 5 a replica of 0.4.0 could not apply the markers. The flag is set under any version and cleared by the next version 5 entry,
so that activation starts without one. A new epoch clears it too, since a rebuild needs every peer.

## Cost
One round trip and three commits after a power loss, beside the confirmation of the clock. With three regions both peers are needed, so a
restart while one is down needs the command. Three clock tests relied on that case, and now use it.

## Checks
`tests/reservations/simulation/test_cold_start.py` and `tests/cluster/test_cold_start.py`. Each of nine planted bugs fails at least one test: no cold start, one after
every unanimous election, half of the peers, no marker, no halt on another hash, no region count from peers, votes that continue, a snapshot without the flag, and a flag that version 5 keeps.

Two bugs first survived. The leader's own comparison of hashes was redundant, because the confirming entry also halts the region, so it was removed.
The test of region counts had passed only because its setup broke the peer's stream.

## Limits
- **Raft alone, the aggregators and an operator** have no outside counter. Take two executions: every machine loses power at time T, or the group commits
  after T and is put back to its copies from T. The members start with identical disks, and the first must serve. The safest behaviour is what happens:
  the group waits for every member, so that one current disk prevails, and tells the application. Operators refuse an older model.
- A confirming peer that has itself lost its disks, or was rolled back, knows less. That is an overlap of two losses.
- A copy from before the activation of version 6, with its old manifest, starts under version 5.
- A shift that only unreachable peers store is found when they return, not at the confirmation. Its region then halts.

## Details for maintainers

**What a region serves during a cold start.** After a power loss a region cannot tell whether its disks are old copies. So it rejects requests with `rebuilding`, grants no line and serves no listings, exports, acknowledgements or attestations until
every other region has confirmed its streams, or an administrator resumes it. Its leader shows `rejection_cause: cold_start` and the `awaited_regions` meanwhile.
It takes limits, closures and quotas, which stay `pending`. At the end it accepts each undecided shift that has every vote, however late, since its site may have been told so.
A site that saw `unknown` pays for that shift until it cancels it.

**A region that finds itself rolled back.** If one side has lost committed messages, the stream halts. Shifts over it are refused until that side is recovered.
A region halts all its streams if any peer has seen more of its messages, other ones, or a later term than its log has.
Until its recovery, it then rejects with `rebuilding` every ID up to `admission_window_seconds` after its leader learned of that, refuses later ones, serves no calls or pages of revocations, and shows `rejection_cause: rolled_back` in its leader's status.
