# A large listing pinned the gateway's memory

Case `clients/listing_pins_gateway_memory`, found on real processes by an independent tester (a model). Each open connection kept 21 to 37 MiB. A request that was pipelined behind the listing truncated it.

- **Cause:** A response had a whole page of the store. It was encrypted in one write, into a buffer that never shrinks, and the next write exceeded the limit on unread output.
- **Fix:** A listing has at most 1,000 shifts. A response over 64 KiB is written as the client reads it, and every write is encrypted in parts.
- **Cost:** The leader reads a page of the store for each 1,000 shifts.
- **Test:** `tests/gateway/test_http_limits.py::test_listing_has_bounded_pages_that_cover_every_shift`, `tests/transport/test_http_pipelining.py::test_large_response_is_read_before_the_next_request_starts`.
