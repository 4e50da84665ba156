# A fleet client of 10,000 sites lost its connections after a curtailment, and did not recover

Cases `curtailment_disconnects_large_fleet` and `large_fleet_never_reconnects`, found on real processes by an independent tester (a model).

- **How it showed:** After a curtailment of four shifts for each site, or of one after a short outage, most sites stayed disconnected for minutes, on a full core. Revocations did not reach the callback, and new requests failed.
- **Cause:** An iteration of the event loop reads at most 256 KiB of a shared connection, but ran every due timer. Once iterations took seconds, thousands of sites took their unread replies for silence and reconnected, which kept the iterations long.
- **Fix:** A fleet's sites run at most 128 timers in an iteration, so reading keeps pace with them. A site with its own token is not affected. The first case then had all sites connected at each sample, and all 39,800 shifts acknowledged after 34 s. The second reconnected within 21 s, and got 10,000 acceptances (one run each, on shared cores). So did its variant with paused gateways. Without the fix, the first case failed again on the same cores.
- **Only considered:** One judgment of silence for each connection, which would change the failover rules. Deferring all timers while the loop lags, which stops failover on a worker that is always busy.
- **Cost:** A fleet's timer runs one iteration later. On a saturated loop, failover and the timeout of a request are later by one iteration for each 128 due timers, also in `cerise fleet run`.
- **Test:** `tests/client/test_fleet_timers.py`.

**A regression.** With one queue, the PING timers of 10,000 idle sites took 78 iterations. On a loop that the application blocked for 100 ms at a time, a request's failover came after its timeout, and half of the requests ended `unknown` beside a paused gateway
(`busy_fleet_misses_failover`, found by an independent tester, a model). Sites with requests now have a queue of their own, and the two take turns. The test is `test_sites_with_requests_and_idle_sites_do_not_wait_for_each_other`.
My first version chose the queue only when a timer was due, and failed the same case: the timer of a site's answered request waited among the idle ones, and also served its next request. With the tester's correction, all 100 requests were accepted in 1.4 s.
