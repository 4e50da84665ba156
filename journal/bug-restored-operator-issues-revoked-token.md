# A restored operator issued revoked tokens

`restored_operator_issues_revoked_token`, found by an independent tester (a model). A site's new token was refused.

- **Cause.** The site's generation came from the restored `revocations.json`.
- **Fix.** The token commands first fetch the nodes' revocations.
- **Cost and limits.** Up to 3 s. If no node answers, the command warns and the token can still be refused. A generation from the clock would avoid that, but a fast clock would then make a token outrank later revocations.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_restored_directory_issues_a_valid_site_token`
