# `token inspect` accepted a fleet's token for a revoked site

Case `inspect_accepts_revoked_fleet_site`, found by an independent tester (a model). Gateways refused `FLEET_TOKEN~7` after `token revoke --site 7`, and the command did not.

**Cause.** It verified only the claims, which drops the site's number. **Fix:** a token that names a site gets the gateways' verification.

**Test.** `test_inspection_checks_the_site_that_a_fleet_token_names`. No cost.
