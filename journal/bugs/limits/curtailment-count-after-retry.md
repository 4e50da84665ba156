# A repeated curtailment counted no shifts

`curtailment_count_after_retry`, found by an independent tester (a model). After a lost response, `shift_count` was 0.

- **Cause.** Only the first copy counted, and it counted every victim of the line.
- **Fix.** Every copy counts the shifts in the change's own intervals of excess. A repetition includes those that are already being revoked.
- **Cost and limits.** A repetition of a pending change costs a scan.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_curtailment_counts_its_own_shifts_also_when_repeated`
