# A region whose answers had become late stayed late

Seen in long benchmark runs at 250,000 requests a second, and traced by a developer (a model). [Sustained overload](../../sustained-overload.md) has the measurements and the failed attempts.

- **Cause:** A request leaves the gateway's window when it expires after 185 ms, although the region still queues it. So a limit above 185 ms of throughput bounds nothing, and that for cancellations was 340 ms and 8,192 more.
  Answers for expired requests did not update the window either, so it kept its largest size once all were late.
- **Fix:** Such answers, or a latency that keeps rising, count as overload. The limit for urgent requests is then twice the ordinary one, and the headroom shrinks while answers take over 160 ms.
- **Also fixed:** After a lasting rise of the latency to 150 ms, one rejection could keep the limit low for good, since latencies were not sampled while load was shed.
- **Cost:** An overloaded gateway rejects cancellations sooner, the busiest operator's first. The headroom for bursts takes 1.5 to 3 s to return after an overload, instead of 0.5 s.
  A region in which every decision takes over 185 ms now rejects most requests, which it used to decide late.
- **Test:** `tests/gateway/test_sustained_overload.py`. `test_overload_bugs.py` has what remains.
