# Revoking another operator's token ID reported success

`revoke_id_of_other_operator`, found by an independent tester (a model). The token stayed valid.

- **Cause.** A revocation binds only its signer's tokens, and nothing checked who issued the ID.
- **Fix.** The inventory records tokens of every role. An ID of another operator is refused. An unknown ID is revoked for the given operator, and the command exits with 2.
- **Cost and limits.** A token other than a site's that 0.3.0 issued is unknown; revoke it by its file to get exit code 0.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_revocation_by_id_succeeds_only_for_the_issuer`
