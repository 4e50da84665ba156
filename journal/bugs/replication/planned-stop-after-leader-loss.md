# A follower's planned restart just after its leader went silent stopped the group

`planned_stop_after_leader_loss`, found by an independent tester (a model). The region still had no leader 48 s later, with two members running.

- **Cause.** The follower ended four heartbeats after its notice even without a response, and at once without a leader. So nobody fenced the silent member.
- **Fix.** It stays until a leader has sent an append four heartbeats after the notice, and it waits for an election. If only its own log can win, it campaigns, commits the fence and hands over.
- **Cost.** The stop took 1.3 s instead of 0.2 s with the default timers. If no leader can be elected, a stop waits for the longest of 1 s, three election timeouts and 24 heartbeats, and then proceeds without a fence.
- **Test.** `tests/raft/test_fencing.py::test_planned_stop_awaits_the_fence_of_a_lost_leader`
