# An ended worker's shift outside the home region was revoked unnoticed

Case `connectors3/worker_region_has_no_subscriber`, found on real processes by an independent tester (a model). No callback ran in the parent's open client, and the shift stayed unacknowledged.

- **Cause:** Subscriptions passed only from parent to child, so the region had no subscriber left.
- **Fix:** The shared file flags every subscribed region. A process with the lowest fork depth subscribes to a flagged region on which no process holds a subscription lock.
- **Rejected:** Subscribing while the worker lives, because the parent would then acknowledge shifts that the worker has resumed after a restart.
- **Cost:** Each process with `on_revocation` polls the file once a second, so such a revocation may arrive a second later.
- **Test:** `tests/client/test_blocking_client.py::test_parent_subscribes_to_the_region_of_an_ended_worker`.
