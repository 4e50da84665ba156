# A region stopped if a replica stalled during another one's planned stop

KR25, found by a review of the journal and documents (a model). Two healthy members had no leader until the stopped one returned.

- **Cause.** The stop fenced the stalled member. Only a commit with the stopped member could end the fence, since that one might still rely on it in an election.
- **Fix.** A member relies on no fence once it has told a leader of its stop. That leader, which has every committed entry, can then win an election with the fenced member and readmit it. It loses that right when it votes for or follows another member, which could admit the stopped slot's next incarnation.
- **Cost and limits.** If the readmitted member fails again, the stopped one cannot rejoin until it returns. A member of release 0.3.0 makes no such promise, so its stop keeps the fence.
- **Tests.** `tests/raft/test_fencing.py::test_member_that_stalled_during_a_planned_stop_replaces_the_stopped_one`, and `tests/raft/test_absence.py`, where a committed entry is lost if the stopping member keeps relying on the fence.

## A crash beside a silent member
This is the rest of KR25, and a safe wait by design. A member that crashes within 30 s of another's silence finds no fence. It is not ready until the silent one returns, or until `cerise node resume`.

- **Why.** The two running members have the same state if the third is only cut off, has committed entries with the crashed one, and the latter's disk is an old copy. Electing a leader would lose those entries.
- **Not changed.** An earlier fence only moves the stop, because a fenced member cannot replace one that fails ([reasons](../../second-restart.md)).
- **Tests.** `tests/raft/test_planned_stop.py::test_member_that_crashes_beside_an_unfenced_paused_one_rejoins_when_that_resumes`. `tests/raft/test_absence.py::test_status_names_the_resumption_after_a_crash_beside_a_recently_silent_member` has the command.
