# The previous manifest hid a new region

Case `clients/old_manifest_hides_region`, found on real processes by an independent tester (a model). A listing omitted it, and a lookup said `not_found`.

- **Cause:** The regions were selected before the gateways could send the newer manifest.
- **Fix:** Such calls ask for the manifest first on each connection, and are repeated if it has more regions. An unknown name is refused only after a gateway was asked.
- **Cost:** One small frame on each connection for a listing, and one connection before an unknown name is refused.
- **Test:** `tests/client/test_stale_manifest.py`.
