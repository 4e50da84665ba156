# A recovery from backups older than a line overloaded it

`recovery_omits_added_line`, found by an independent tester (a model). A restored shift booked nothing on the line, which then carried 700 MW of 400. The same happened on the line to an added transit region.

- **Cause.** The peers' reports arrived before the manifest, so the ledger had no such direction yet.
- **Fix.** While it restores shifts, a replica drops the frames that report one on an unknown line. The peer repeats them.
- **Cost and limits.** The rebuild waits for the manifest.
- **Test.** `tests/reservations/simulation/test_added_line.py::test_restored_shift_is_booked_on_a_line_that_the_backup_lacks`
