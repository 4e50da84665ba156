# A file that took over 120 s was never downloaded

Case `slow_link_restarts_snapshot_download`, found by an independent tester (a model). A standby behind 12 Mbit/s had kept 90 MB after a transfer of 565 MB.

**Cause.** The leader saves a snapshot every 120 s during a transfer. The newer offer named the same file, but its plan deleted every incomplete download.

**Fix.** A download remembers the written chunks and the running checksum of its current file, and continues that first if the new snapshot has it. A failed write still discards it, since it may fill the disk.

**Test.** `test_newer_offer_does_not_restart_the_download_of_a_file`. There is no cost.
