# At a promoted standby, a revoked token was reported as `no_gateway`

An independent tester (a model) found it with a client whose manifest predated the promotion.

- **Cause.** A standby's gateway cannot prove its key, so the client trusts it only with the latest manifest. The other regions refused the token and with it the manifest, and the search dropped their error.
- **Fix.** If no other gateway welcomes the client and one refuses its token, the client reports that, unless it has an open connection. It tries its own region again at the next call. The search now also asks standbys' gateways, last.
- **Cost.** If a region's gateways are down, and all others that answer are wrong about a token, the caller gets `unauthorized` instead of `no_gateway`.
- **Test.** `test_promoted_standby_reports_a_revoked_token_despite_an_old_manifest` in `tests/cluster/test_operation_bugs.py`
