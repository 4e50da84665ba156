# One site's polls of its revocations still stalled both gateways

`untimed_handlers_stall_gateways`, found by an independent tester (a model). With 500 connections to each gateway, another operator's decisions took 0.3 to 2.5 s.

- **Cause.** The scheduler timed only the creation of a handler's task. So the site was never deferred, and one iteration ran all its handlers.
- **Fix.** `CallerScheduler.start_task` times the code between each two suspensions of a coroutine, for HTTP handlers, streamed responses and binary calls. A busy caller's tasks wait,
  and one of them runs in each iteration. The case now has a median of 16 ms, and no late decision.
- **Option only considered.** Releasing tasks within the slice of deferred callbacks bounds nothing, since a woken task runs after the slice.
- **Cost.** A caller that takes over half of a gateway's time gets one step of its coroutines in each iteration.
- **Test.** `tests/transport/test_caller_scheduler.py`. Its first form gave the server no `identify_caller`, so no fix could have passed it.
