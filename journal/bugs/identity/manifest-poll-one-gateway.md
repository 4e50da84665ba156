# The poll for revoked keys asked only one other gateway

KR55, found by an independent reviewer (a model) of changed tests.

- **Cause:** A client with one connection asked one random other gateway. If that was down or took over 0.7 s, a stolen key stayed trusted for another 150 to 300 s.
- **Fix:** It asks the gateways in random order, each for up to 8 s, until one replies.
- **Test:** `tests/identity/test_key_revocation.py::test_one_poll_asks_gateways_until_one_replies`.
- **Given up.** This is the rest of KR55, and KT35. Until a poll succeeds, a client with an old manifest sends its token to the stolen key and believes its answers. If it reaches no other gateway, it has no evidence of the revocation. The thief has everything that the gateway had, so the client cannot tell it from the real gateway of a site that reaches no other, which must be served. Short-lived proofs of freshness from other nodes would only shorten the exposure, and were not built. Expected failure: `tests/identity/test_key_revocation.py::test_stale_client_sends_no_token_to_a_replaced_gateway`.
