# Failover

Superseded in part by [fixed-election-timeout.md](fixed-election-timeout.md): stalls no longer lengthen the election timeout.

## Problem
The targets are a gap of 30 ms after a leader is killed and 100 ms after it is paused, with no
needless election under load, and no election storm when 50 processes share two cores. Short fixed
timeouts meet the first two and fail the others.

## Killed leader
A connection reset starts a pre-vote at once, on every follower at the same time, which would
normally split the vote. Staggered delays by slot (considered only) add their delay whenever the first
slot has the shorter log. Instead pre-candidates rank each other by log, recovery state and slot, and
the lower yields. The rank applies only to the first attempt, since in a partial partition the best
member may be unable to win. In the simulator, 90 of 90 failovers take exactly one term: within 15 ms
after a crash or a transfer, and within 90 ms after a pause.

The first real gap was still 33 ms. The reset itself was late: Linux frees a killed process's memory
before it closes its sockets.

| Process | SIGKILL to reset |
| --- | --- |
| Small Python process | 0.7-1.3 ms |
| With 200 MB of heap | 28-31 ms |
| With the replica's imports and 160 MB of heap | 26-53 ms |
| The same, with 4 idle threads that have their own empty descriptor table | 0.2-2.8 ms in 14 of 14 kills |
| A real replica with such threads (`exit_order.py`) | 0.4-4.1 ms in 26 of 36 kills, otherwise 26-93 ms |

The last thread to exit frees the memory. If it does not share the descriptor table, the sockets have
already closed. Which thread is last is a race, and the last three rows are from a machine with about
twice as many runnable threads as cores, where it is lost most often. Losing costs only the gain.
Considered only: a helper process that waits on a robust futex and shuts the sockets down, which is
deterministic but needs every socket passed to it; and a child that shares the address space.

## Paused leader, and starvation
The timeout is 60 ms plus up to 20%. Three rules keep it from firing needlessly:

1. A member whose own timer is late was not running, so it reads its sockets before it judges the leader.
2. Late timers, and silences after which the leader turned out to be alive, raise the timeout to twice
   their length. That decays with a half-life of 5 s. Silences above 750 ms count as failures and
   raise nothing, so a real outage does not slow the next failover.
3. A member refuses pre-votes by the *base* timeout, so one inflated timeout cannot block an election.

The price is that a pause within seconds of a long stall is detected later. On separate machines with
shared hosts that price was too high: stalls of 100 ms were common, and a silent leader cost 231-334 ms
in four of five cases. A needless election costs about 20 ms, so it is the cheaper mistake unless it
repeats. Stalls alone now raise the timeout to 90 ms at most. Two false alarms in 10 s lift that limit
until the stalls subside. In the simulator, a pause 0.3 s after a 200 ms stall of all members is
detected within 125 ms; before, it was not. The figures below are from before this limit.

With 30 nodes and 20 busy loops on two cores for 30 s, the timeouts settled at 170-260 ms and none of
six groups held an election. Offered 2,000,000 requests a second, far above saturation, runs had 1 to 8
elections: applying one entry took 30-70 ms of CPU when tables first grew, before any stall was known.

## A nearly full disk
The fault runner found that a leader below the free-space limit rejected every shift for as long as
that lasted (2,075 ms in a 2 s fault), although its followers were healthy. Its preallocated segments
kept the log writable, so it never looked stalled. Simply refusing to lead would leave a region whose
disks fill together without lookups. Followers therefore report whether they are fit to lead, and
such a leader hands over only to one that is.

## Idle cost
Eighteen idle replicas took 1.47 cores on a shared machine. Followers now answer every third heartbeat
and postpone their timer instead of waking for it: 0.73 cores (both changes together, one run each).
Log time may therefore lag by 30 ms after an idle period instead of 10 ms.

Each member first sent over a connection of its own, so every message also cost a bare TCP
acknowledgement. A pair now shares one connection. That gain was not measured by itself.

## The cost of the timeout limit
On a machine whose run queue made processes wait 50-300 ms, two runs at 25,000 a second had 8 and 12
elections, where earlier disturbed runs had 0 to 2. Their late answers were no worse, and undisturbed
runs had no election. The limit stays, since a late answer after a failure breaks the main promise and
an election does not.

## Three runs hid the spread
The gap after a kill had been reported as 14 to 24 ms. Then one of three runs at d249928 had 105 ms and
223 late answers, just after a change to the streams between regions. Two longer alternating series of
`benchmarks/shifts.py kill -- --duration 5` show no regression, but a wider spread in every version.

| Series | Commit | Runs | Median, ms | Range, ms | Over 30 ms | Runs with late answers |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 640e17d, before that change | 12 | 22 | 13-54 | 3 | 0 |
| 1 | d249928 | 12 | 26 | 11-51 | 4 | 0 |
| 2 | b7875f3 | 18 | 24 | 12-69 | 6 | 1 (100 answers) |
| 2 | f05c64e | 18 | 20 | 11-53 | 4 | 0 |

The benchmark's pinning gave every background thread all cores, including the exit threads, which rely
on sharing one. f05c64e leaves them alone, so that it measures what a deployment runs. That was the guess
for the spread, but its gain is not established: four of b7875f3's six long gaps came while the host was
short of CPU. Runs without a fault had gaps of 11 to 40 ms that day, so this measure cannot separate the
failover from the machine's stalls. The time from the kill to the reset was not recorded.

## Elections without a fault
Runs on shared virtual machines had 13 leader changes that no fault explained. Their causes had not been
recorded. Three possible ones are now gone:

- The [handover on steal time](starved-leader.md) changed leaders on purpose.
- A lost heartbeat could wait 200 ms for its [retransmission](packet-loss.md).
- A kernel whose argument type differed from the precompiled one was compiled on the first leader's event
  loop. That probably caused six extra terms in the first second on nine new machines. A test now compares
  the loaded kernels with those that simulated replicas run.

After their start, those nine machines had no election in the 120 s at 15,000 requests a second for which
their terms were read, 100 s of them with 1% packet loss. A machine that stops for longer than the election
timeout still loses its leadership, because that cannot be told from a failure within the deadline.

## Since then
The timeout is now 32 ms, and the exit threads are gone: a late reset costs no more than that timeout.
[failover-budget.md](failover-budget.md) has the reasons and figures. The threads' code is `raft/driver/exit_order.py` in 107a49e.

## Details for maintainers

**Timeouts that stretch.**

- An election commits nothing: The election timeout grows by half, until the next commit
- The leader's work, or its wait for a core, delays its heartbeats: For 1 s, followers tolerate three times that delay, and at most eight timeouts
- A new leader's application takes long to start: Until it has started, followers wait eight timeouts
- The leader changes during a snapshot download: The download continues from the former leader, unless that one ends, sends a corrupt file or stays silent for up to 5 s (aggregators: 20 s)
