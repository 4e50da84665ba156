# A lookup returned `accepted` after the revocation was acknowledged

Found by reading, by an independent tester (a model), and reproduced in a unit test. It has no case.

- **Cause:** An ending overrides an older response only during a tracked call. `get_shift` ended that call before it awaited the name of a sink, or the cancellation of the other regions' lookups.
- **Fix:** The tracked call covers all of `_resolve_reference`.
- **Cost:** None.
- **Test:** `tests/client/test_request_log.py::test_revocation_during_the_fetch_of_a_sink_name_overrides_a_lookup`.
