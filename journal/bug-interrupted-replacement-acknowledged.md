# An interrupted call acknowledged a replaced shift

Case `clients/interrupted_replacement_acknowledged`, found on real processes by an independent tester (a model).

- **Cause:** The call went on after its caller had left.
- **Fix:** It is cancelled, so the revocation goes to the callback. Still open: a signal between the call's completion and its return.
- **Test:** `tests/client/test_revocation_delivery.py::test_interrupted_call_is_cancelled`.
