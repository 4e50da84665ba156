# `line acknowledge` failed on a region's second line

`history/acknowledge_fails_on_second_line`, found by an independent tester (a model). It exited with 2.

- **Cause.** All directions had one `change_id`.
- **Fix.** Each has its own.
- **Cost and limits.** None.
- **Test.** `tests/reservations/simulation/test_line_changes.py::test_command_acknowledges_two_lines_of_one_region`
