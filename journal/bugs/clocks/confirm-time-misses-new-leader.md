# `node confirm-time` misses the successor of a paused leader

Case `confirm_time_misses_new_leader`, found on real processes by an independent tester (a model). The command reported no leader, although the group had elected one.

- **Cause.** The call to the paused member used all 5 s of [the retries](../shifts/error-hides-its-cause.md), so no member was asked again.
- **Fix.** The command fails only after a pass over the members that started after those 5 s.
- **Cost.** Without a leader, the error comes one pass later.
- **Test.** `tests/cluster/test_wrong_clocks.py::test_confirmation_reaches_the_successor_of_a_paused_leader`.
