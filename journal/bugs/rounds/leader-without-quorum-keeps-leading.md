# A leader that could not reach five holders kept leading

`leader_without_quorum_keeps_leading`, found by an independent tester (a model). Of 19 operators, five holders reached every aggregator but the leader, and all rounds aborted.

- **Cause.** The leader told Raft that any ten operators suffice.
- **Fix.** It also needs ten holders of the latest key, and the endorsement quorum of its members. The [earlier rosters](../../roster-quorums.md) are not considered.
- **Test.** `tests/raft/test_health.py::test_aggregator_hands_over_to_reach_ten_holders_and_a_quorum_of_endorsers`
