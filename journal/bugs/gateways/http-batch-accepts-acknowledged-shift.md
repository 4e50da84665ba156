# An HTTP batch said `accepted` after the shift's revocation was acknowledged

Case `http_batch_accepts_acknowledged_shift`, found on real processes by an independent tester (a model). In 7 of 10 attempts the acceptance came 31 to 64 ms after the confirmed acknowledgement, on a line of 0 MW.

- **Cause:** A batch kept each decision until its slowest item had one, and a pipelined response waited behind earlier ones. Both were sent unchanged.
- **Fix:** Every shift response and listing is created when it is sent, and a revocation that the gateway has seen since the request replaces its `accepted`. A site's revocations form a linked list that only its requests in progress reference, so nothing needs a bound or a timer.
- **Cost:** One weak reference for each request, and one lookup for each revocation.
- **Limits:** Two connections can still reorder an acceptance and its revocation in the network, so a client must ignore the late one.
- **Test:** `tests/gateway/test_late_revocations.py`.
