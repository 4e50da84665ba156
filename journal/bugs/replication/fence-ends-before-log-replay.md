# A fence ends before its member has replayed the log

A lead of an independent tester (a model). The simulator showed no stop that it causes, and nothing was changed.

- **Observation.** The leader appends the `Rejoin` once the member holds its fence, however many entries follow.
- **Why the group keeps serving.** If another member then restarts, a unanimous election admits it, and the two current logs commit. If the replaying member fails again, it is fenced again.
- **Limit.** If both are down at once, the group needs both back, or `node resume`. That is also so after the replay has ended. Keeping the fence would shorten that exposure, but [stop the group](wipe-then-leader-loss-stops-region.md) whenever one other member fails during the replay.
- **Test.** `tests/raft/test_absence.py::test_member_restarts_while_a_formerly_fenced_one_replays_the_log`
