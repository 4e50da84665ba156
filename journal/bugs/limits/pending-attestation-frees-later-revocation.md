# A pending attestation freed a later revocation

`pending_attestation_frees_later_revocation`, found by an independent tester (a model). While a source was unreachable, each repetition of one `line attest` covered newer revocations: 500 MW ran on a 200 MW line.

- **Cause.** The first fix of `attest_applied_without_effect` recorded a pending call under a derived ID, which left it without a time bound.
- **Fix.** The derived ID is gone. The first call is recorded, and sends the attestation of each curtailed shift behind the request to revoke it.
- **Cost and limits.** It needs cluster version 5. Before that, such an attestation is invalid; at first it read `applied` without effect (`attest_before_activation_frees_nothing`). A change of leader within a call [left the rest held](interrupted-attestation-reads-applied.md).
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_pending_attestation_covers_no_later_revocation`
