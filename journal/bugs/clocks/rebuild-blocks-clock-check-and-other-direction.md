# A rebuild blocked the sites' clock check, and a line's other direction

Two leads of an independent tester (a model) on the [refusal of line listings](../recovery/line-listing-omits-shifts-during-rebuild.md).

- **Cause.** Sites read the log time from the line listing, so they could neither detect nor clear a skew during a rebuild. `line show` stopped at the first unavailable direction.
- **Fix.** The time is requested without directions, and that call is served during a rebuild. `line show` prints the available direction, names the missing region and exits with 4, as `line list` does.
- **Cost.** One field in `ListLines`, which a gateway of release 0.3.0 drops.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_log_time_is_available_during_a_rebuild` and `test_line_show_prints_the_direction_of_the_available_region`
