# A worker with 1,000 depots took minutes to start, and then decided late

Found by the [first run of the fleet check](../../fleet-check.md) at that size, on a busy machine. The last site had no setpoints for 324 s, and some later decisions were 4 s late.

- **Cause:** One site started in each iteration of the event loop. The running sites' polls made each iteration longer, and the solver took half of the core.
  The spacing of decisions counted a plan's time, but not that of the three durable writes and the process of its call.
- **Fix:** A full worker polls each site once a second. Starts go by the clock, up to eight in an iteration, and no solve begins while they are behind. The spacing includes the call.
- **Result:** 141 and 155 s on the busy machine, where a profile showed the event loop waiting for its core 60% of the time. On a quiet one, 79 and 92 s. The last fix showed no gain of its own on the busy machine.
- **What is left:** A start takes 44 ms of processor time for a depot with 20 vehicles, in a flat profile. A quarter of the loop's time is in durable writes.
- **Cost:** A site's first plan ignores prices for longer. Paced revisions are fewer, since each reserves the time of a call.
- **Test:** `test_starts_catch_up_with_a_slow_event_loop_before_any_solve` and the three tests around it in `tests/site/test_pacing.py`.
