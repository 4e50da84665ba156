# One slow aggregator aborted every round

`training/slow_aggregator_stops_training`, found by an independent tester (a model). With one follower's links at 20 kB/s, no contribution was complete by the deadline.

- **Cause.** An upload tried another slot only after an error, and a call's timeout equals the collection deadline.
- **Fix.** An operator abandons an upload or a query once a majority of the slots has been idle for 2 s. For 5 minutes it then tries that slot last, for reads too. A fixed timeout would have failed every upload over a uniformly slow uplink.
- **Cost and limits.** 2 s and a repeated chunk when a slot is found slow. A slow leader is not avoided.
- **Test.** `tests/rounds/simulation/test_round_liveness.py::test_uploads_avoid_an_aggregator_with_a_slow_link`
