# A temporary refusal of the token ended a client's revocations

Case `connectors5/stale_gateway_ends_revocations`, found on real processes by an independent tester (a model). One gateway had an old manifest while the other restarted. After both had recovered, no callback ran within 60 s. Release 0.3.0 has it.

- **Cause:** Two refusals without an open link close the pool, and only the program's next call started it again.
- **Fix:** A subscription reports the refusal once and keeps connecting until a gateway accepts the token.
- **Rejected:** Counting distinct gateways. Two stale gateways would still end the subscription, and an expired token would go unreported while one of two gateways is down. So one gateway's refusals still call `on_token_refused` while no other is reachable.
- **Cost:** A client with a refused token tries to connect every 2.5 to 5 s in each subscribed region, until it is closed.
- **Test:** `tests/client/test_token_refusal.py::test_subscription_resumes_after_a_refusal`.
