# A listener waited for a client that never received the revocation

Case `unsubscribed_client_blocks_listener`, found on real processes by an independent tester (a model). It was a regression from 495f5ac6.

- **How it showed:** A client with `acknowledges_foreign_shifts=True` stopped a load from south, but did not acknowledge while an unrelated program of the site listened only to north.
- **Cause:** It waited for every open client of the site, but a client receives only the revocations of the sources to which it has subscribed.
- **Fix:** The range of all programs became one for each source, which a client locks when it subscribes. A listener still waits for every open client of the requester's own program, which may run the load without a subscription.
- **Cost:** One more lock for each further source of a site. The kernel searches a file's locks linearly, so 1,000 sites with five sources each take 0.6 to 0.8 s of CPU time instead of 0.04 s (three runs).
- **Test:** `test_listener_waits_only_for_other_programs_that_listen_to_the_source` in `tests/client/test_request_log.py`.
