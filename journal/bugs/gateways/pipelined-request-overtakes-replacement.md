# A pipelined request overtook a replacement

Case `pipelined_request_overtakes_replacement`, found on real processes by an independent tester (a model). A replacement of a sealed shift was refused, because the request behind it on the same connection took the capacity first.

- **Cause.** While a replacement waits for the disk, a leader holds back only the requests that the gateway has marked, and it marked only the later items of a batch.
- **Fix.** While a site has an unanswered HTTP replacement, its gateway marks all of that site's HTTP requests.
- **Options only considered.** Marking by connection fails if the site's other connection sends an unmarked request in between, which ends the wait. Starting the request only after the replacement's response would bring back [missed deadlines](pipelined-requests-miss-deadline.md).
- **Test.** `tests/transport/test_pipelined_replacement.py`.
- **Cost.** That site's other HTTP reservations wait for the one read.
