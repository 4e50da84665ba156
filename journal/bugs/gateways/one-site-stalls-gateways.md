# One site's HTTP requests stalled the gateways

Case `clients/one_site_stalls_gateways`, found on real processes by an independent tester (a model). Pipelined listings of revocations left other sites without any decision.

- **Cause:** The server ran every received request at once, and nothing bounded a site's share of the event loop. Revocations were also delivered in turns by connection, not by site.
- **Fix:** Parsing, handlers and the encoding of batches and listings are timed for each site. Beyond half of the time they are deferred, and busy sites take turns for 2 ms in each iteration of the loop. Revocations are delivered in turns by site. Calls of the binary protocol had the same fault (600 connections gave another site a median of 267 ms), and take turns too.
- **Cost:** A site's own flood delays its own HTTP requests. At most four of its connections get revocations in a tick.
- **Test:** `tests/transport/test_http_pipelining.py::test_busy_caller_delays_no_other`, `tests/gateway/test_revocations.py::test_sites_many_connections_delay_no_other_site`, `tests/gateway/test_call_limits.py::test_one_sites_frames_delay_no_other_site`.
