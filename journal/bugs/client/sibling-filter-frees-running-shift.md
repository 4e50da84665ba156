# One client's filter disclaimed the shift of another client of its program

Case `sibling_filter_frees_running_shift`, found on real processes by an independent tester (a model). A restarted program had two clients with complementary filters, and a listener freed the shift while the responsible callback ran.

- **Cause:** A disclaimer stood for the whole program.
- **Fix:** It names its client. A listener queries the program's lock range around the bytes of those clients, and so waits until each open one has disclaimed. A claim before the callback was only considered: it races with the disclaimer.
- **Cost:** A listener also waits for a client of that program and site that has not subscribed to the shift's region, and warns.
- **Test:** `test_listener_waits_until_every_open_client_has_disclaimed` in `tests/client/test_request_log.py`.
