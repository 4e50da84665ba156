# Before activation, a silent source blocked a whole attestation

`attestation_blocked_before_activation`, found by an independent tester (a model). It was never released.

- **Cause.** At cluster version 4, one shift that its source had not yet revoked made the change invalid.
- **Fix.** It covers and counts the revoked shifts, and reads `pending` while others remain. It is invalid only if it would cover none.
- **Cost and limits.** The others need a new attestation once they are revoked.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_attestation_frees_the_revoked_shifts_before_activation`
