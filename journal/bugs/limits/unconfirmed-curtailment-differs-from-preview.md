# An unconfirmed line revoked other shifts than its previews listed

`unconfirmed_curtailment_differs_from_preview`, found by an independent tester (a model). A preview listed a shift of 200 MW, and `--curtail` revoked one of 100 MW. `line confirm` then revoked an unlisted shift, and printed `applied` with 500 MW against a limit of 400.

- **Cause.** The [attempt on KR10](../recovery/lost-increase-curtails-shifts.md) gave the leader a second rule for selecting shifts. Previews, counts and the confirmation's status kept the first.
- **Fix.** The attempt is undone, so one rule remains. Keeping it would have needed a pending state for confirmations, which was not built.
- **Cost.** KR10 is open again.
- **Test.** `tests/reservations/test_lost_increases.py`
- **Follow-up.** [The status of a confirmation](confirmation-reads-applied.md) was fixed separately.
