# A replica's memory grew while its disk was full

`storage/full_disk_grows_memory`, found by an independent tester (a model). A follower with a full disk grew by 9 MiB a minute at 20 shifts a second.

- **Cause.** Every snapshot interval froze another table and copied the ledger, although none could be sealed.
- **Fix.** After a failed seal, the interval repeats that seal and freezes nothing. A full table is still frozen, which the free space in the log bounds.
- **Cost.** The first snapshot after the disk is free again is an old one. The next follows one interval later.
- **Test.** `tests/reservations/test_background_jobs.py::test_no_further_table_is_frozen_while_the_disk_is_full`
