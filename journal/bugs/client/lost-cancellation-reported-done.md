# A lost cancellation was reported as done

Case `clients/lost_cancellation_reported_done`, found on real processes by an independent tester (a model). `shift cancel` exited with 0 during an outage, and the line stayed held.

- **Cause:** A revocation that was pushed during the call replaced its `unknown`.
- **Fix:** Cancellations and acknowledgements return only their own response.
- **Test:** `tests/client/test_uncertain_responses.py::test_pushed_revocation_confirms_no_release`.
