# Every region of a route loses the same shift

Superseded by [deriving a lost decision](../../derived-decisions.md), which has the argument for this limit and its passing test.

KR5, found by a review of the journal and documents (a model). It is given up, because the surviving state equals that of an execution which needs another answer. Both regions were recovered from older backups. After the line's confirmation, it had 600 MW against a limit of 400.

- **Cause.** A rebuild reads only the other regions, and none has the shift. Their state equals that of a history without it, so no rule in a region can restore it.
- **What a fix needs.** A report of its shifts from every site before the line opens. An offline site would then keep the line closed for up to 48 hours.
- **Until then.** The line refuses every shift until its owner confirms it. An owner who confirms before asking the sites can overload it, and the settlement lacks the lost period.
- **Test.** `tests/reservations/test_open_rebuild_bugs.py::test_shift_that_every_region_of_its_route_lost_keeps_its_capacity`, an expected failure.
