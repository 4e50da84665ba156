# An attestation was applied without effect

`control/attest_applied_without_effect`, found by an independent tester (a model). With the source paused before the curtailment, it freed nothing.

- **Cause.** The search ignored curtailed shifts that their source had yet to revoke.
- **Fix.** They keep the call `pending`. Their attestations follow the requests to revoke them.
- **Failed attempt.** Recording the pending call under a derived ID [freed later revocations](pending-attestation-frees-later-revocation.md).
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_attestation_awaits_a_source_that_missed_the_curtailment`
