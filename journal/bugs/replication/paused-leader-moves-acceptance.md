# A forced recovery moved the time of an acceptance or a cancellation

`paused_leader_moves_acceptance`, found on real processes by an independent tester (a model). A paused leader appended a vote after its successor had accepted the shift. A recovery from its disk changed `accepted_at` and the settled energy.

- **Cause.** The recovery applied the uncommitted entry, and of two acceptances the later wins. Likewise an uncommitted cancellation won as the earlier ending.
- **Fix and cost.** The recovery [drops uncommitted entries](../recovery/uncommitted-replacement-ends-shift.md).
- **Open.** Both remain for a disk from before cluster version 5. The rule stays for those, because it is right for a leader that was only cut off.
- **Tests.** `test_later_uncommitted_acceptance_of_a_paused_leader_changes_no_export` and `test_uncommitted_cancellation_changes_no_export` in `tests/reservations/simulation/test_uncommitted_suffix.py`.
