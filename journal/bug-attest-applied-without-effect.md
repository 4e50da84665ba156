# An attestation was applied without effect

`control/attest_applied_without_effect`, found by an independent tester (a model). With the source paused before the curtailment, it freed nothing.

- **Cause.** The search ignored curtailed shifts that their source had yet to revoke.
- **Fix.** They keep the call `pending`. Meanwhile it is recorded under a derived ID, so that a repetition covers their revocations.
- **Cost and limits.** Such an attestation has two entries in the audit trail, and covers the site's revocations until the second.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_attestation_awaits_a_source_that_missed_the_curtailment`
