# A rebuild settles a replaced shift for too long

Superseded by [deriving a lost decision](../../derived-decisions.md), from cluster version 6.

KR12, found by a review of the journal and documents (a model). It is given up, because the surviving state equals that of an execution which needs another answer. A was replaced by B, and B by C a minute later. With B's acceptance lost, A is settled until C starts.

- **Cause.** Only the lost log had the time of B's acceptance, which is also A's end. It is a case of [lost decisions](recovery-loses-unreported-decisions.md).
- **What a fix needs.** Another region must store each decision before the site gets it. No surviving record has the time: they are the same if B's vote reached the source half a minute later.
- **Until then.** The export has A's power for B's period, without a warning. In a scripted run whose rebuild ended in the same millisecond as C's acceptance, A stayed accepted; one second later it ended. Restored pairs have [their own entry](rebuild-adds-replacement-to-old-shift.md).
- **Test.** `tests/reservations/test_open_rebuild_bugs.py::test_shift_is_settled_until_its_lost_replacement`, an expected failure.
- **Restored events repeat,** by design. A consumer's cursor does not show whether it had read an event of the lost log, and omitting one would be worse. The repeat has the original time: `tests/reservations/test_restored_times.py::test_restored_events_follow_the_cursor_and_have_their_original_times`.
- **Rows of version 1** are restored with the participant's times, because no message of that version carried the source's. No record could correct them, and they end with their retention. `tests/reservations/test_restored_times.py::test_row_of_format_version_1_is_restored_with_the_time_of_its_source` is an expected failure. No archive has that format, so the test removes the source's time from the participants' rows.
