# A confirmation read `applied` above the limit

Part of `unconfirmed_curtailment_differs_from_preview`, found by an independent tester (a model). `line confirm` printed `applied` with 500 MW reserved against a limit of 400.

- **Cause.** `OwnedLines.find_excess` and the audit trail compared reservations only with a `set-limit`.
- **Fix.** A confirmation is `pending`, in its result, its preview and the listing, while reservations exceed the limits that it confirms. It is never refused, so logs replay to the same state.
- **Cost.** None.
- **Test.** `tests/reservations/test_lost_increases.py::test_confirmation_is_pending_while_a_revoked_shift_exceeds_the_limit`
