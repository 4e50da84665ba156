# A restarted program did not acknowledge its own shifts

Case `ordinary_restart_changes_program`, found on real processes by an independent tester (a model). It was a regression from 2ab26893.

- **How it showed:** After a restart with the variables of a systemd timer, screen, a terminal or a new container, the callback stopped the load, but the curtailment stayed `pending`.
- **Cause:** Every environment variable outside a fixed list was part of a program's identity.
- **Fix:** [No variable is.](../../request-log.md#what-is-a-program) A longer list was only considered: no list is complete.
- **Cost:** Programs that differ only in a variable are one program again, as before 2ab26893, so without `program_name` one can free the other's lines. That assertion became the expected failure `test_roles_that_differ_only_in_a_variable_are_different_programs`.
- **Test:** `test_only_an_identical_command_is_the_same_program` in `tests/client/test_request_log.py`.
