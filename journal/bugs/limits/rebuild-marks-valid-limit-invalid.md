# A rebuilding region recorded valid limits as invalid

Found by an independent tester (a model) as `rebuild_marks_valid_limit_invalid`. During a recovery, a curtailment of five unaligned minutes got "nothing can be raised", and its ID stayed invalid.

- **Cause.** A line's change was validated before the check for a rebuild, and so against the initial limit. Only sinks had the right order.
- **Fix.** Every change waits for the rebuild. A log that is unconfirmed after a restart may lack settings too, so it records no invalid change either.
- **Cost.** In those states, an invalid change fails as unavailable.
- **Test.** `tests/reservations/simulation/test_refused_changes.py::test_rebuilding_region_records_no_change_as_invalid` and `test_unconfirmed_log_records_no_change_as_invalid`
