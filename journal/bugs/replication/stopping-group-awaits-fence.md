# A group that stopped as a whole could hang until its watchdog

Found by `test_commands_start_report_and_stop_a_cluster`, which failed in 6 of 16 runs after [the changes to handovers](../../handover-cost.md). No release has it.
`cerise cluster stop` then took 10 s, and the three replicas of one region ended without `node_stopped`.

- **Cause.** A leader that has named its successor must append nothing, so it no longer checked for a due fence. But a follower's later notice of its stop sets `is_fence_pending`, and only that check clears it.
- **Fix.** The check still runs, and only its append is skipped. All of 24 runs then passed.
- **Cost.** None.
- **Test.** `test_group_that_stops_after_a_successor_was_named_awaits_no_fence`
