# A line above its limit read open

`control/pending_limit_shown_as_open`, found by an independent tester (a model). It did after 100 further changes.

- **Cause.** The state came from the last 100 changes.
- **Fix.** A listing also has every pending change.
- **Cost and limits.** Longer listings in that case.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_limit_stays_pending_after_many_later_changes`
