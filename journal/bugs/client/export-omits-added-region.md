# An export omitted an added region

Case `operations/export_omits_added_region`, found on real processes by an independent tester (a model). The first export had 10 of 100 MWh.

- **Cause:** The scans were planned before the gateways could send the newer manifest.
- **Fix:** The plan is repeated until it has no new scan, and rows are named by the manifest of their connection.
- **Test:** `tests/client/test_stale_manifest.py::test_export_has_the_new_region`.
