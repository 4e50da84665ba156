# A listener freed the running load of a program that had restarted with other arguments

Found by rerunning `restart_lets_other_client_free_shift` and `sibling_filter_frees_running_shift`, the cases of independent testers (models), after the arguments had become part of a program's identity.

- **How it showed:** `loads.py book` was restarted as `loads.py resume`. While its callback ran, a client with `acknowledges_foreign_shifts=True` acknowledged, and a 100 MW limit was `applied` under 300 MW.
- **Cause:** The listener waited only for the open clients that had the requester's identity.
- **Fix:** It waits for every open client of the site with a callback. Each records that its callback has returned, or that its filter has rejected the revocation.
- **Cost:** A monitor whose callback hangs delays the listener, which warns. A client holds twice as many locks, and appends 16 bytes for each revocation of another program's recorded shift.
- **Test:** `test_listener_waits_for_a_restart_with_another_command` in `tests/client/test_request_log.py`.
