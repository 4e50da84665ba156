# An export never finished over a link of 20 Mbit/s

Case `export_fails_on_slow_link`, found on real processes by an independent tester (a model). It failed after 5.3 s, and blamed a gateway that was sending at the link's full rate.

- **Cause:** A call had half of the timeout for its whole result. It then closed the connection, and started the same page again with less time.
- **Fix:** The call keeps waiting while a frame is incomplete and its bytes keep arriving.
- **Measured and rejected:** [Smaller pages](../../scan-pages.md) cost the leader three times the CPU time, and only move the lowest rate.
- **Cost:** A call can outlast its timeout. A gateway that stalls within a frame is given up one attempt later.
- **Test:** `tests/client/test_retries.py::test_call_outlasts_its_timeout_only_while_its_result_arrives`.
