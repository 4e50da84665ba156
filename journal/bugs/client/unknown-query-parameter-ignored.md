# `?preview=true` curtailed for real

Case `clients/unknown_query_parameter_ignored`, found on real processes by an independent tester (a model).

- **Cause:** Only handlers with parameters read the query string.
- **Fix:** An endpoint without a query type refuses any query string.
- **Test:** `tests/client/test_revocation_delivery.py::test_unknown_query_parameter_is_refused`.
- **Later:** The operator's model, readings and renewal routes had the same mistake (`tests/rounds/test_site_routes.py`).
