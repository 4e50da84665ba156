# A region stopped if a replica stalled during another one's planned stop

KR25, found by a review of the journal and documents (a model). Two healthy members had no leader until the stopped one returned.

- **Cause.** The stop fenced the stalled member. Only a commit with the stopped member could end the fence, since that one might still rely on it in an election.
- **Fix.** A member relies on no fence once it has told a leader of its stop. That leader, which has every committed entry, can then win an election with the fenced member and readmit it. It loses that right when it votes for or follows another member, which could admit the stopped slot's next incarnation.
- **Cost and limits.** If the readmitted member fails again, the stopped one cannot rejoin until it returns. A member of release 0.3.0 makes no such promise, so its stop keeps the fence.
- **Tests.** `tests/raft/test_fencing.py::test_member_that_stalled_during_a_planned_stop_replaces_the_stopped_one`, and `tests/raft/test_absence.py`, where a committed entry is lost if the stopping member keeps relying on the fence.
