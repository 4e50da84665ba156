# An unconfirmed line revoked other shifts than its previews listed

`unconfirmed_curtailment_differs_from_preview`, found by an independent tester (a model). A preview listed a shift of 200 MW, and `--curtail` revoked one of 100 MW. `line confirm` then revoked an unlisted shift, and printed `applied` with 500 MW against a limit of 400.

- **Cause.** The [attempt on KR10](bug-lost-increase-curtails-shifts.md) gave the leader a second rule for selecting shifts. Previews, counts and the confirmation's status kept the first.
- **Fix.** The attempt is undone, so one rule remains. Keeping it would have needed a pending state for confirmations, which was not built.
- **Cost.** KR10 is open again.
- **Test.** `tests/reservations/test_lost_increases.py`
- **Open, for lack of time.** As before the attempt, `line confirm` prints `applied` while a revoked shift above the limit is unacknowledged, because `OwnedLines.find_excess` ignores confirmations (`::test_confirmation_is_pending_while_a_revoked_shift_exceeds_the_limit`, an expected failure).
