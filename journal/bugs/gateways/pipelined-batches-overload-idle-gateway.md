# Pipelined batches overloaded an idle gateway

Case `connectors2/pipelined_batches_overload_idle_gateway`, found on real processes by an independent tester (a model). Of 30 batches of 1,000 shifts on one connection, up to half were `rejected`. No release had the bug.

- **Cause:** Since [pipelined requests start together](pipelined-requests-miss-deadline.md), a connection could submit 64,000 shifts at once.
- **Fix:** Requests overlap only while their bodies total at most 128 KiB, which is about one full batch.
- **Cost and limits:** The deadline of a request beyond that starts when it is submitted.
- **Test:** `tests/transport/test_http_pipelining.py::test_large_concurrent_requests_wait_for_earlier_responses`.
