# Pipelined shift requests missed the deadline

Case `clients/pipelined_requests_miss_deadline`, found on real processes by an independent tester (a model). Without a leader, the 64th was answered after 10 s.

- **Cause:** A request started only after the previous response.
- **Fix:** Shift requests are submitted as they arrive, and their responses are sent in order.
- **Cost:** A pipelined request no longer waits for an earlier one's outcome.
- **Test:** `tests/transport/test_http_pipelining.py::test_concurrent_requests_start_together_and_respond_in_order`.
