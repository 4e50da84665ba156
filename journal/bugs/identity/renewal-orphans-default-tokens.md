# Renewal left default tokens that could not be revoked

Case `access/renewal_orphans_default_tokens`, found by an independent tester (a model).

- **Symptom:** The previous default tokens stayed valid, and their IDs were gone.
- **Cause:** Each renewal overwrote the files with new random IDs.
- **Fix:** A default token keeps its predecessor's ID unless that is revoked, as a site's renewed token does. New IDs derive from the signing key, so they survive the loss of the file. IDs that earlier releases overwrote cannot be recovered.
- **Cost:** A predecessor cannot be revoked alone.
- **Test:** `tests/cluster/test_revocation_commands.py::test_revoking_a_default_token_revokes_its_predecessor_and_not_its_successor`.
