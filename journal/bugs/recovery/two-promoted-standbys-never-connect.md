# Two promoted standbys never exchanged a frame

Case `two_promoted_standbys_never_connect`, found by an independent tester (a model). North was lost and promoted, and then south. South's rebuild waited for north's records until north's replicas had taken over.

- **Cause.** A leader sent to a silent peer's members, and to its standby only after a frame from there. So each standby addressed only the other's lost members.
- **Fix.** A channel has a bit for each slot of [`list_leader_slots`](../../region-membership.md). Clock readings and the comparison of paths use the same list.
- **Cost.** A growth's learners, and a standby that has handed back, also get the copies that followers get when an acknowledgement is overdue.
- **Test.** `test_messages_for_a_silent_peer_reach_its_leader` in `tests/cluster/test_membership_states.py`
