# `held_mwh` includes power that a replacement also counts

Superseded by [the overlap column](../../replacement-overlap.md).

KR50, recorded by a developer (a model). Until a replaced shift is acknowledged, its full power counts as `held_mwh` and the replacement's as `energy_mwh`. The line holds only the larger, so the sum of the two columns overstates its use.

- **Cause.** Each total is computed from one row, and a replaced shift's row has neither the power nor the window of its replacement.
- **Failed attempt.** Counting no held energy for replaced shifts passes the test below, but hides a shift of 100 MW that was replaced by 1 kW and never acknowledged. `test_replaced_shift_is_settled_as_held_until_its_last_line_is_attested` then fails.
- **Second failed attempt.** Recording the release at the acceptance of a replacement that covers the old shift left the totals unchanged. They count a release by `released_timestamp`, whose bytes hold the paired shift's ID until the acknowledgement. It would also be wrong once the replacement is cancelled, because the old shift then holds the line alone.
- **The documented meaning.** The column is the old shift's energy from its replacement until its lines were free, and that is what it has. Promise E5 fixes that definition, so no change of this column can satisfy both it and the test.
- **Not attempted.** Subtracting only the overlap needs it in the row, the stream messages, the merge after a forced recovery and the export page. It has no single value if the two routes share only some lines. It also redefines a column of export version 1, which is a part of the shift's window at the shift's power. Clients of 0.3.0 compute that themselves for rows and cut intervals, so their periods would no longer add up with smaller totals. An appended column for the overlap would avoid that.
- **Test.** `tests/reservations/test_known_line_issues.py::test_held_energy_excludes_that_of_the_replacement`, expected to fail.
