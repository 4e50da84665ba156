# A read error in the request log counted as no record

Case `read_error_misassigns_shift`, found on real processes by an independent tester (a model). After 2 s of EMFILE, a requester never acknowledged its shift, or a listener freed it under a running load.

- **Cause:** Every `OSError` gave an empty set of requesters, and that result was final.
- **Fix:** Only a missing file or directory means no record. After another error, the client warns and retries every second. A permission error in a client that has never opened a file of the log also means no record: that is a service with another user's home directory, which would wait for ever.
- **Cost:** The line stays held while the error lasts.
- **Test:** `test_client_retries_after_a_read_error` in `tests/client/test_request_log.py`.
