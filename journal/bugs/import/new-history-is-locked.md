# A new site's first reading got a 500

`new_history_is_locked`, found by the test of the manual's examples on a busy machine, with `database is locked`.

- **Cause.** Two threads created the history at once, and SQLite's change of the journal mode ignores the lock timeout.
- **Fix.** That statement is repeated until the timeout.
- **Cost and limits.** None.
- **Test.** `tests/history/test_store_creation.py::test_creation_waits_for_another_writer`
