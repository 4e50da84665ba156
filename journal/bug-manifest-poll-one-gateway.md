# The poll for revoked keys asked only one other gateway

KR55, found by an independent reviewer (a model) of changed tests.

- **Cause:** A client with one connection asked one random other gateway. If that was down or took over 0.7 s, a stolen key stayed trusted for another 150 to 300 s.
- **Fix:** It asks the gateways in random order, each for up to 8 s, until one replies.
- **Test:** `tests/identity/test_key_revocation.py::test_one_poll_asks_gateways_until_one_replies`.
