# A default token outlived its predecessor's revocation

A defect of `token revoke FILE`, found by a review of the code (a model). The entry had the old token's expiry, after which it could be dropped while a successor with that ID was valid.

- **Cause.** Only site tokens with a renewal secret were taken to have successors.
- **Fix.** Every token that may be a default one is revoked for 910 days.
- **Cost and limits.** That includes tokens other than a site's that were issued without `--subject`.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_revocation_of_a_default_token_outlasts_it_and_is_stored_once`
