# Log time follows a drift of all wall clocks

Superseded by [further sources of time](../../time-sources.md).

KR19, found by a review of the journal and documents (a model). It is given up, because no fix is possible with the clocks that the system has. With wall clocks 0.9% fast, log time was 65 s ahead after 2 h.

- **Cause.** The clock slews toward agreeing wall clocks by up to 1%. A region cannot tell their drift from that of its monotonic clock.
- **Why no fix exists.** In one execution every wall clock runs 0.9% fast. In another they are right, and every monotonic clock runs that much slow. Each process reads the same values in both, but log time must follow the wall clocks only in the second.
- **What a fix would need.** A third source of time. A lower `MAX_SLEW_MS_PER_SECOND` would only slow the error, and lose machines whose monotonic clock drifts faster. On Linux, the time daemon also slews the monotonic clock.
- **What users get.** Log time is wrong without a warning. Once the error is large, the region rejects the limits and requests of callers with right clocks.
- **Test.** `tests/reservations/simulation/test_open_clock_bugs.py::test_common_drift_of_the_wall_clocks_is_not_followed`, an expected failure.
