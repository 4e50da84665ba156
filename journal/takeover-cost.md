# What a takeover costs

## Problem
With `--fault repeated-stalls` at the rated load on a quiet machine, three runs had 59, 503 and no timeouts. In a rolling restart on four cores, a planned handover was followed by an election, because the successor was silent for too long.
The log's `application_ms` was 3 to 4 ms for a replica's second takeover, and 10 to 64 ms for its first.

## Causes
Profiles of `Replica.handle_leadership_change` at 5,000 requests a second, in CPU time on a busy machine. The profiler inflates them several times.

| Part | First takeover | Change |
| --- | --- | --- |
| Numba's type inference for the state machine's arrays | 35 to 45 ms | The cache of layouts told an empty array, which is contiguous in both orders, from a full one. Numba does not, and now the cache does not either |
| Copying Raft's ring into a larger one | 12 to 23 ms, and more with more cached entries | Only a leader had room for a proposal. Now a follower has it too |
| Looking up five stages' code | 4 to 6 ms, at every takeover | Cached |
| Three scans of the live table | About 0.5 ms each here, in proportion to the rate | Unchanged. The first frames to gateways and other regions now leave before two of them |

A wrong first fix was to run the type inference once at the start. The layouts also depend on the configuration, so most replicas still ran it.

## A start that outlasts the election timeout
The start blocks the loop, and with it the heartbeats. In the simulator, with a leader stalled once:

| Start takes | Elections, at most | Refused or unanswered, of 23,040 | Slowest decision |
| --- | --- | --- | --- |
| 0 or 20 ms | 1 | 0 | 146 ms |
| 35 ms | 12 | 68 | 652 ms |
| 50 ms | 30, until the test ended | 1,725 | None came |

Each term committed its first entry, which resets the [backoff](fixed-election-timeout.md), and then lost its followers.

| Option | Outcome |
| --- | --- |
| Count a short term as a failed election | Considered. It ends the livelock only after several elections, and delays the next real failover |
| **A new leader asks for the longest timeout extension until its application has started** | Chosen. A leader that fails in those milliseconds is replaced after 256 ms instead of 32 |

That alone failed: a deposed leader that resumed wrote its vote after the winner's first message, and then restarted its timer without the extension.

## Result
In the simulator, starts of 35 and 50 ms now cause one election, and no decision takes over 173 ms. They still refuse 18 and 71 of 23,040 shifts, because other regions hear nothing from the winner
until its first frame, and take it for cut off. That fits the run with 59 timeouts and none late, but that run was not traced.

On real processes at 3,000 requests a second, a replica's first takeover took 4.7 to 10.0 ms in six cases, on a busy machine. The runs were not alternated with the old version, and the rated load was not run.
Two runs of `--fault repeated-stalls` had no late decision and no timeout (the slowest took 131 ms), and one late decision and 27 timeouts. Other work shared the cores in the second, which was not traced.

## Notices from the start of the election
Those refusals had one cause. A follower sent its [notice](participant-failover.md) only in reply to a frame, and by the time the sources' copies arrived, the voter already followed the winner.
So the sources saw no majority, and only the winner's first frame, within about 75 ms of the fault, prevented a timeout. Now each replica also notifies every other region when it loses its leader.
In the simulator, a start of 70 ms refused shifts in six seeds of six, and now in none.

## A member that never slept
While a member campaigned, recovered or handed over, every step needed Python, and the engine runs a step after each return from Python. So a restarted replica spun until it had rejoined, and both
candidates spun during an election, holding the GIL. The simulator runs steps only for inputs, and so could not show it. Such a member now needs Python only after a frame, a write or an applied entry.
A replica without a leader went from 1.00 cores to 0.08.
