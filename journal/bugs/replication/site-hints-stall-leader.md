# Hints of site shares stalled the leader of a full line

`site_hints_stall_leader`, a lead from an independent tester (a model). With 9,000 sites that each held 41 hours, a hint took 39 ms of CPU time, ten times a second. It was never released.

- **Cause.** On a full line no range is written, so [the scan](../shifts/hints-omit-site-share.md) never lowered its ceiling, and measured every interval of every site.
- **Fix.** The scan ends after 250,000 intervals.
- **Cost and limits.** Later sites get a range [only for large shifts](../shifts/small-shifts-hide-site-share.md).
- **Test.** `tests/reservations/test_site_hints.py::test_hint_of_a_full_line_takes_bounded_time`
