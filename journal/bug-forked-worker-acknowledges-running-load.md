# A forked worker acknowledged its parent's running load

Case `connectors/forked_worker_acknowledges_running_load`, found on real processes by an independent tester (a model). 400 MW ran on a limit of 100 MW. Inherited subscriptions had widened this from the home region to all.

- **Cause:** The worker's copy of the callback knew no such load, and returned at once.
- **Fix:** While its parent runs, a child acknowledges only the last 262,144 shifts that it requested itself. A parent still acknowledges its children's shifts, as any other client of the site does.
- **Cost:** If a parent closes its client after the fork and keeps running, its shifts wait for the site's next client.
- **Test:** `tests/client/test_blocking_client.py::test_worker_acknowledges_only_its_own_shifts`.
