# A cancellation with the body `{}` got 413

Found by an independent tester (a model).

- **Cause:** Cancellations and acknowledgements permitted no body, and many HTTP libraries send `{}`.
- **Fix:** They take `{}` and `null`. Any field gets 400.
- **Test:** `tests/gateway/test_http.py::test_cancellation_takes_an_empty_object`.
