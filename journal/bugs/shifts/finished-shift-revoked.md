# A finished shift was revoked

`finished_shift_revoked`, found by an independent tester (a model). A curtailment that a partition had delayed revoked a shift 46 s after its end, and named its site as unacknowledged.

- **Cause.** The source did not compare the window with its time.
- **Fix.** It keeps a finished shift, and tells the participant to stop awaiting the revocation.
- **Cost and limits.** It needs cluster version 5.
- **Test.** `tests/reservations/test_curtailment.py::test_late_request_does_not_revoke_a_finished_shift`
