# A replacement was accepted after its base had ended

Found by an independent tester (a model), on real processes: `replacement_of_ended_shift_accepted`. The base was cancelled or curtailed while the replacement awaited a vote, and never became `replaced` (R15). No limit was exceeded. Fixed from cluster version 5.

- **Cause.** The source checked the base only when the request arrived. For a cancellation, a test even expected the acceptance.
- **Fix.** The last vote checks the base again, and refuses with `replaced_shift_revoked`. No site can have been told otherwise, because release 0.3.0 gives no early answer for a replacement.
- **Cost.** Such a site must request a new shift, as it must if the ending comes just before the request.
- **Tests.** `test_replacement_is_refused_if_its_base_is_curtailed_before_the_last_vote` and `test_replacement_keeps_its_whole_power_when_the_old_shift_is_cancelled` in `tests/reservations/test_replacement.py`.
