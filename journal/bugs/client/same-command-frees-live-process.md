# A program freed the shift of a live process with the same command

A known remainder of `second_program_frees_running_shift`, found by reading. A script on real processes ran `main.py` as `ROLE=monitor` beside six kinds of requester, and the monitor freed the running loads of five.

- **Cause:** Only an open client with a callback held a lock, and a later process of the same command waited only for that client.
- **Fix:** A requesting process holds a lock until it exits. After that, the listeners of its command wait for each other. An explicit acknowledgement ends the others' wait too.
- **Still open:** The monitor frees one of the six, whose requester has exited without a restart. [The variants](../../request-log.md#programs-with-one-command) say why.
- **Failed attempt:** The first version listed the locks through new descriptors, which also find the client's own. With 9,000 sites, a lookup after a restart took 6.7 ms instead of 2.3 ms. Through the client's own descriptors it took 0.8 ms (CPU time on a loaded machine, one run each).
- **Cost:** An entry has 20 bytes instead of 16, and a process keeps two descriptors for each alliance. Unnamed processes of one command that stop each other's loads now need a `program_name`, or the line is held with a warning until the requester exits. A callback that hangs in one instance delays the shifts of earlier runs.
- **Test:** `tests/client/test_program_runs.py`.

The earlier cases on this subject and their controls were run again. `takeover_drops_revocations`, `restarted_program_acknowledges_slowly`, `working_directory_link_changes_program` and `linked_module_changes_program` still fail as written, [because they change an argument](programs-share-a-name.md).
So do the controls of all but the second. With an unchanged command (the first two) or a `program_name`, they pass. The second one's 60,000 revocations then took 11 s against 12 s before the fix, and 39 s, which fails its limit of 20 s, while other clusters shared its cores. Its control failed once in that way too.
`request_log_disk_overhead` [counts a fixed part](request-log-disk-overhead.md).
