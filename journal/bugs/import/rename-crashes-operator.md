# A rename crashed the operator

- Case: `training/rename_crashes_operator`, found by an independent tester (a model).
- Symptom: `data rename` during scoring ended the operator with a `KeyError`. Two concurrent renames of one meter both succeeded.
- Cause: Readers listed series and read each in a later transaction. A rename checked the old name before it held the write lock.
- Fix: Scoring, the site's planner and its forwarder skip a series that is gone. A rename checks under the lock, and refuses a name whose ledger entry has moved.
- Cost: none.
- Test: `tests/history/test_late_changes.py`.
