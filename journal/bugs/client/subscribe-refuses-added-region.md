# `subscribe` refused an added region

Case `connectors3/subscribe_refuses_added_region`, found on real processes by an independent tester (a model). A site that restarted with its previous manifest got `InputError`, and no revocation from that region.

- **Cause:** `subscribe` and `scan_pages` did not fetch the manifest before they refused a name.
- **Fix:** `Client.subscribe`, `AsyncClient.subscribe` and `scan_pages` do so. `AsyncClient.subscribe` is synchronous, so it waits for a fetch on another thread, for an unknown name only.
- **Rejected without being built:** As a coroutine it would do nothing for programs written for 0.3.0. Resolving the name in the background would stop a misspelled region from raising. A fetch on entry would miss a region that is added later.
- **Cost:** A misspelled name raises after one fetch, which takes at most `timeout_seconds`. `AsyncClient.subscribe` blocks its event loop during that fetch, for at most 5 s.
- **Test:** `tests/client/test_stale_manifest.py::test_client_subscribes_to_the_new_region`, `::test_scan_accepts_the_new_name`, `::test_async_client_subscribes_to_the_new_region` and `::test_async_subscribe_*`.
