# A shift that only read `unknown` was billed, and exports waited

`history/unknown_shift_billed_early`, found by an independent tester (a model), with KR2, KR6, KR7 and KR23. After a change of leader beside a
cut-off region, a shift stayed `unknown`, was later settled from before the change, and blocked the source's exports. A forced recovery of the
participant then settled a lost reduced grant at the requested power, and a lost no vote as a yes.

- **Cause.** A leader answered `accepted` as it appended the last vote ([early answers](../../early-answers.md)). Its successor could not know which holds had been answered, so it refused none.
- **Fix.** No leader answers before the commit, and the vote tallies are deleted. A new term inherits holds only if the previous entry has cluster version 4, which 0.3.0 may have written.
  The new entry's own version would be unsafe: a planted bug shows two decisions for one shift.
- **Cost and limits.** An acceptance waits for a third commit. The inheritance, with these four bugs, stays until version 5 is activated.
- **Tests.** `tests/reservations/simulation/test_early_responses.py::test_new_leader_refuses_a_shift_whose_participant_is_cut_off` and `test_answer_follows_the_commit`.
  The simulator no longer excuses a wrong settled power at version 5. For version 4, `last_votes.py` models the answers of 0.3.0.
- **Case.** It required an `unknown` answer, which no longer occurs. Its replacement requires that a follower has applied the hold before the kill, and that the decision follows the kill.
  Release 0.3.0 settles 18.7 s early and serves no export; now the new leader refuses the shift 0.19 s after the kill, and the export works.
