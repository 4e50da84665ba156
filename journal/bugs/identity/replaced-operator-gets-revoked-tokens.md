# A replaced operator got revoked default tokens

`replaced_operator_gets_revoked_tokens`, found by an independent tester (a model). The new machine's `control.token` got 401.

- **Cause.** IDs are derived from the signing key, and the new directory had no revocations to skip.
- **Fix.** `member install` fetches the revocations. If no node answers, a token without a predecessor in the directory gets a random ID.
- **Cost and limits.** Up to 3 s. Revoking a random ID does not revoke the old machine's token.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_replaced_operator_gets_valid_default_tokens`
