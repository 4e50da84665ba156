# A rebuild settles a replaced shift for too long

KR12, found by a review of the journal and documents (a model). It is given up, because the surviving state equals that of an execution which needs another answer. A was replaced by B, and B by C a minute later. With B's acceptance lost, A is settled until C starts.

- **Cause.** Only the lost log had the time of B's acceptance, which is also A's end. It is a case of [lost decisions](bug-recovery-loses-unreported-decisions.md).
- **What a fix needs.** Another region must store each decision before the site gets it. No surviving record has the time: they are the same if B's vote reached the source half a minute later.
- **Until then.** The export has A's power for B's period, without a warning. In a scripted run whose rebuild ended in the same millisecond as C's acceptance, A stayed accepted; one second later it ended. Restored pairs have [their own entry](bug-rebuild-adds-replacement-to-old-shift.md). KR12's other parts were not checked again: rows of version 1 get the participant's times, and restored events repeat.
- **Test.** `tests/reservations/test_open_rebuild_bugs.py::test_shift_is_settled_until_its_lost_replacement`, an expected failure.
