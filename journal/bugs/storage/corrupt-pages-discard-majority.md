# One corrupt page on each of two replicas stopped the region

`storage/corrupt_pages_discard_majority`, found by an independent tester (a model). Both followers exited on the same entry and discarded all their data. No leader was elected again, although each page had two intact copies.

- **Causes.** An entry did not carry the row of a shift's paired shift, so every replica read it from disk while applying. A replica that needs a corrupt page to apply an entry sets the file aside and exits. The next start found the file missing, and quarantined the log too, so most disks were no longer established.
- **Fix of the read.** The leader reads the paired row too, and puts it into the entry. If its page is corrupt, only that request or message waits for the repair.
- **Fix of the start.** If only a sealed file is missing, and the log is intact and continues the snapshot, the member keeps everything. It replicates and votes, applies nothing, hands over if it is elected, and asks the leader for a later snapshot. It deletes its old files once that is installed. Leaders of 0.3.0 ignore that request, so it needs cluster version 5.
- **Cost and limits.** Such a member can need disk space for two snapshots, as a quarantine did. A cold paired shift takes a second read, also for a lookup. A replay after a start still reads files: if the replay of every replica needs a corrupt page, none can supply a snapshot, and they [repair each other](corrupt-pages-stop-every-replay.md).
- **Tests.** `tests/reservations/simulation/test_cold_shifts.py::test_entry_carries_the_row_of_a_paired_shift`, `tests/reservations/simulation/test_repair.py::test_majority_whose_replay_needs_a_corrupt_page_keeps_its_log` and `::test_missing_file_is_replaced_by_a_snapshot_at_each_cluster_version`
