# An interval whose apply_command failed stays booked (a limit)

KT29, found by a review of the journal and documents (a model). After 60 s of failures the site keeps the attempted interval, which is settled although no load may have run.

- **Cause:** A failed call may have started the load.
- **Why no fix is possible:** One command passes the setpoints to the equipment and then exits with 1. Another exits with 1 at once. Every later call fails too, so the daemon sees the same in both executions. The first needs the booking, or the line can be overloaded, and only the second may release it. The site takes the safe answer, and books nothing further. A restarted daemon knows even less, because its state may predate the last call, so it keeps a standing shift for the running and the next interval.
- **What the command can declare:** Exit code 199 says that no equipment got the setpoints, and the site then forgets that call's load. One undeclared failure still keeps its intervals, whatever later calls say. Code 75 (`EX_TEMPFAIL`) was considered, but a script can pass it on from curl or sendmail after it has started the load.
- **Test:** `tests/site/test_external_changes.py::test_interval_that_was_never_applied_is_not_booked` has the second execution with and without the code, and `test_failed_command_that_started_the_load_keeps_its_interval_booked` the first.
