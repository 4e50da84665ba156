# Under CPU load, a planned stop beside a paused replica skipped its fence

It was seen twice on real processes, and reproduced by a developer (a model). A follower got SIGTERM just after another replica was paused. After its restart it was not ready, and the region had no leader, until the paused one resumed. Nothing was lost.

- **Cause.** The stop judged messages by their time of arrival. The follower took any append that came four heartbeats after its notice for the leader's reply, also a stalled leader's overdue heartbeat. The leader took any later response of the third member as a sign of life, also one from before the pause. After its own stall it reported no pending fence, because both followers seemed silent.
- **Fix.** An append says whether the leader has read the notice. The leader requires both followers to confirm a read sequence that it raised after the notice, and a stall no longer clears a pending fence.
- **Second cause.** Every stop ended after 1.5 s, but an election restarts the 1 s of silence before a fence. In 600 simulated stops with random stalls of up to 250 ms, 177 took longer, and at most 3.5 s. A stop now waits up to 5 s while a fence is pending.
- **Cost.** One byte in each append. A stop beside a fence that cannot commit takes 5 s instead of 1.5.
- **Limits.** Release 0.3.0 ignores the field, so with such a leader or follower the time of arrival still decides. Without a leader, a stop still waits only 1 s for an election: 32 of those 600 runs, all with a paused leader and stalls of 150 ms or more, ended without a fence. After a crash, [the wait is by design](stall-during-planned-stop.md).
- **Tests.** `tests/raft/test_planned_stop.py`. The 150 ms case of `test_stop_awaits_the_fence_of_a_paused_leader_across_stalled_elections` is an expected failure.

| Real processes, with the first fix | Restarts that were not ready, before | After |
| --- | --- | --- |
| 14 busy processes on the region's one core | 4 of 5 | 0 of 7 |
| The leader is paused for 80 ms at the SIGTERM | 6 of 6 | 0 of 6 |
