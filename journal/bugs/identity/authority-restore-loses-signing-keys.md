# The authority's backup lost signing keys

Case `operations/authority_restore_loses_signing_keys`, found by an independent tester (a model).

- **Symptom:** After the documented restore, the tokens of an operator without a node could be neither issued nor revoked.
- **Cause:** Their random keys were only in `operators/`, which the backup omitted.
- **Fix:** Such a key derives from `authority.key` by HKDF, and `member renew` writes it again. Keys of earlier releases are random, so those alliances must back up `operators/`; `member renew` names a missing one.
- **Cost:** `authority.key` yields these keys. It was already stored beside them.
- **Test:** `tests/cluster/test_revocation_commands.py::test_restored_authority_can_revoke_the_tokens_of_an_operator_without_a_node`.
