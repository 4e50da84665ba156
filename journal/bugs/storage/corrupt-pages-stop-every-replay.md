# A region stopped if each replica's replay needed another corrupt page

Found by a developer (a model) while fixing [an earlier bug](corrupt-pages-discard-majority.md). After a power loss, each replica set one file aside and waited for a snapshot, although each page had two intact copies.

- **Cause.** A replica that lacked a file restored no state, and so could supply neither rows nor a snapshot.
- **Fix.** Such replicas restore their snapshots into a separate state machine, and replay it to the latest of their snapshots' indexes that they can reach. There the usual repair fetches the lost rows from a replica at the same index, or at an earlier one that covers the file. The result is installed like a downloaded snapshot. A replica that lacks an outbox file replays up to the commit index, and resumes if its messages are acknowledged by then.
- **Rejected.** Taking a row from a replica that is further ahead. The entry would be applied to its own result.
- **Cost and limits.** It needs cluster version 5. A replica that waits for a download also restores its old state in memory. The region stays stopped, with its data kept, if each replay needs its page before the next replica's snapshot, or if each replica lacks an outbox file with unacknowledged messages.
- **Tests.** `tests/reservations/simulation/test_snapshot_repair.py` and `test_repair.py::test_region_resumes_if_the_replay_of_each_replica_needs_another_corrupt_page`. Three real processes with 30,000 shifts, each started with one corrupt file set aside, were ready after 4 s with correct rows, ledgers and totals.
