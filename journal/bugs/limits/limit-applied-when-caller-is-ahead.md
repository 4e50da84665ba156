# A limit reads `applied` if the region and its caller are both ahead

KR14, found by a review of the journal and documents (a model). It is given up, because no fix is possible with the clocks that the system has. With both 2 h ahead, a limit of 0 kW was `applied` while a shift was still to run in true time.

- **Cause.** The caller's clock defines "from now on". The region gets the same input as after a real outage of 2 h, when that shift has run.
- **Why no fix exists.** In one execution the region's clocks, the confirmed time and the caller's clock are 2 h ahead. In another they are right after an outage of 2 h, and the other regions are behind or cut off. The region reads the same values in both. In the second, T2 lets it run on the confirmed time, the limit must apply, and the finished shift must stay settled.
- **What a fix would need.** A third source of time. Without one, the region must refuse limits or revoke finished shifts for two days after every real outage ([options](../../log-time.md#safety-without-a-right-clock)).
- **What users get.** The answer is wrong, and the line can be overloaded. The region refuses the limit if the caller's clock is right.
- **Test.** `tests/reservations/simulation/test_open_clock_bugs.py::test_limit_of_a_caller_that_is_as_far_ahead_is_not_applied`, an expected failure.
- **The tolerance.** A region that is up to 30 s ahead of its caller reports `applied` while a shift of the ending interval still runs, for at most that time. Keeping the change pending [was tried](../../log-time.md#safety-without-a-right-clock), and delayed every change near an interval's end. Expected failure: `::test_limit_is_not_applied_in_the_last_seconds_of_a_running_shift`.
