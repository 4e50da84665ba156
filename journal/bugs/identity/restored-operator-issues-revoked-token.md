# A restored operator issued revoked tokens

`restored_operator_issues_revoked_token`, found by an independent tester (a model). A site's new token was refused.

- **Cause.** The site's generation came from the restored `revocations.json`.
- **Fix.** The token commands first fetch the nodes' revocations.
- **Cost and limits.** Up to 3 s. If no node answers, the command warns and the token can still be refused. A generation from the clock would avoid that, but a fast clock would then make a token outrank later revocations.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_restored_directory_issues_a_valid_site_token`
- **Given up: no node answers.** The same files issue the same claims before a revocation, when the token must be refused, and after a restore, when it should work. Only the issuer's clock differs, and trusting it would let a stolen token outlive its revocation. So gateways refuse both, which grants nothing, and the command warns that the token may already be revoked. Refusing to issue was only considered: it would stop every first setup without running nodes. Test: `::test_restored_directory_warns_offline_and_grants_nothing`.
