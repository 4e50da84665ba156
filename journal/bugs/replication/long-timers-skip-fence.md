# A restart beside an absent member stopped the group

`storage/long_timers_skip_fence`, found by an independent tester (a model). With `heartbeat_ms = 250`, a leader that restarted 3 s after a follower was paused, or 15 s after one had ended, left the region without a leader.

- **Cause.** A member counted as absent only after 24 heartbeats, here 6 s. A planned stop before that awaited nothing, and the evidence of an ended process expired after 5 s.
- **Fix.** The silence before a fence is at most 1 s or 8 heartbeats. A planned stop in a group of three waits until the third member has responded after the stop began, or is fenced. A follower announces its stop at once, and stays four heartbeats for the leader's reply.
- **Cost.** A follower's planned stop takes four heartbeats longer, and a leader's one, or up to 2 s beside a silent member. Both serve meanwhile.
- **Tests.** `tests/raft/test_fencing.py::test_planned_stop_awaits_contact_or_a_fence`, `::test_ended_member_is_fenced_under_long_timers`
