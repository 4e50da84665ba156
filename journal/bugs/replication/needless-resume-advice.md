# A member suggested `node resume` while its group worked

Found by an independent tester (a model), without a case script. A cut-off former leader showed that `action` after 2 to 3 s, and so did replicas during a recount. The command attests that the absent members are stopped, which was false.

- **Cause.** The advice needed ten failed pre-votes, and a majority that had been heard within 3 s and whose disks were established. A former leader had heard its followers that recently, and knew their disks from its own election.
  And nothing checked that any of them had restarted.
- **Fix.** Only answers since the last leader count. The advice also needs that the members in contact which have not restarted are no majority, since only then can an attestation change an election.
- **Cost.** None.
- **Tests.** `tests/raft/test_resumption_advice.py`
