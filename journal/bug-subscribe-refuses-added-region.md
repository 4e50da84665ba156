# `subscribe` refused an added region

Case `connectors3/subscribe_refuses_added_region`, found on real processes by an independent tester (a model). A site that restarted with its previous manifest got `InputError`, and no revocation from that region.

- **Cause:** `subscribe` and `scan_pages` did not fetch the manifest before they refused a name.
- **Fix:** `Client.subscribe` and `scan_pages` do so.
- **Open:** `AsyncClient.subscribe` is synchronous, so it still needs `refresh_manifest()` first. Two fixes were rejected without being built. As a coroutine it would do nothing for programs written for 0.3.0. Resolving the name in the background would stop a misspelled region from raising.
- **Cost:** A misspelled name raises after one fetch, which takes at most `timeout_seconds`.
- **Test:** `tests/client/test_stale_manifest.py::test_client_subscribes_to_the_new_region`, `::test_scan_accepts_the_new_name`, and the expected failure `::test_async_client_subscribes_to_the_new_region`.
