# A forced recovery dropped a limit that its disk had

`recovery_drops_confirmed_entries`, found by an independent tester (a model). It was never released. The leader was killed just after it responded `applied`.

- **Cause.** A recovery [keeps only entries whose commit a later one records](bug-uncommitted-replacement-ends-shift.md), and responses preceded that record.
- **Fix.** A line change's response waits until that record is committed.
- **Cost and limits.** One more commit for each line change. Shifts' responses do not wait, so that part is open: an acceptance of the last 20 ms that no other region has is revoked, with its capacity held until the site acknowledges. The earlier fix stays, because its bug freed a line under running load.
- **Test.** `tests/reservations/simulation/test_uncommitted_suffix.py::test_limit_survives_a_recovery_just_after_its_response`, and the expected failure after it.
