# An open client made up the name of a new line

Case `new_line_has_wrong_name`, found on real processes by an independent tester (a model). For up to five minutes after a line was added, a connected Python client returned `route=('line2',)`, and the same in a refusal.

- **Cause:** The codec gives a placeholder for an unknown line or interface, and nothing made the client fetch the manifest then.
- **Fix:** The channel keeps such a response, asks its open connections for the manifest, and decodes the response again.
  My first version marked the whole codec as outdated. With a gateway that lacks the manifest too, every later response would have waited, so each response is now judged by itself.
- **Cost:** That response waits for one more round trip, or for one attempt's timeout if the gateway has just gone silent. It keeps the placeholder if no connected gateway has the manifest.
  So does a revocation of another client's shift, because stopping a load must not wait for a name.
- **Test:** `tests/gateway/test_previous_manifest.py::test_connected_client_names_a_line_that_its_manifest_lacks`.
