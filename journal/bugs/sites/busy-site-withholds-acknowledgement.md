# A busy site withheld its acknowledgement

Case `connectors2/busy_site_withholds_acknowledgement`, found on real processes by an independent tester (a model). While jobs arrived faster than `apply_command` ran, the line stayed held 70 s after the load had stopped.

- **Cause:** The revocation's callback waited until the setpoints stopped changing.
- **Fix:** It waits for the first successful call that started after the revocation.
- **Test:** `tests/site/test_confirmation.py::test_revocation_is_acknowledged_while_the_setpoints_keep_changing`.
