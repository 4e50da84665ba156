# A revoked token completed a request

Case `clients/revoked_token_completes_request`, found on real processes by an independent tester (a model).

- **Cause:** The token was checked only when the head arrived.
- **Fix:** It is checked again before the handler runs. That costs one more lookup in the token cache for each HTTP request, which was not measured.
- **Test:** `tests/client/test_revocation_delivery.py::test_token_is_checked_again_after_the_body`.
