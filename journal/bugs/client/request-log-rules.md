# The first request log freed running shifts, and kept stopped ones

An independent tester (a model) found these cases on real processes. One [change of design](../../request-log.md#the-second-design) fixes them, and that page has its cost.
The tests are in `tests/client/test_request_log.py`.

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `monitor_frees_shift_of_polling_program` | A limit was `applied` under a running load | A client without a callback left its shifts to any program | That rule is deleted |
| `restart_lets_other_client_free_shift` | The same | A restarted program held no lock for its earlier shifts | A lock for the program too |
| `zipapp_monitor_frees_running_shift` | The same | Every zipapp was named `__main__` | The script's name, and the module that creates the client |
| `forked_worker_blocks_own_acknowledgement` | No acknowledgement | A pool's worker inherited the lock | A child locks only at its first call |
| `filtered_shift_is_never_acknowledged` | No acknowledgement | Others waited for a requester that had filtered the revocation out | It appends a disclaimer |
| `takeover_drops_revocations` | 3,616 of 20,000 were unacknowledged | The queue of awaited shifts was bounded | No bound: a shift leaves once it has stopped |
| `listener_silently_keeps_line` | No acknowledgement or warning | Only an unrecorded shift caused a warning | Every foreign shift and every long wait does |
| `restarted_program_acknowledges_slowly` | 57 s for 60,000 revocations | Each lookup searched a minute's entries | 64 shards |
| `unwritable_home_grows_client_memory` | 40 MiB for a million refusals | Every unwritten entry stayed for two days | Only those that a revocation can need |
