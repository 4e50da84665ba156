# After a few minutes away, or a restore, a replica downloaded the whole store

**Found** by a developer (a model), who read the transfer while timing routine operations on 200 million shifts. It has no tester's case. `snapshot_needs_room_for_two_stores` has the same cause.

**How it showed.** A replica that was restored from a backup of seconds before replaced every file. At nine days of the rated load, each such absence would leave the region with two copies for a quarter of an hour.

**Cause.** Replicas seal and merge at different times, so no file of the leader's snapshot had the name of a stored one.

**Fix.** `combine_snapshots` keeps the replica's settled shifts, and the download omits the leader's older files. [The design](../../snapshot-transfer.md#later-a-replica-keeps-its-history) has the argument and the other options.

**Test.** `tests/reservations/simulation/test_absent_replica.py`.

**Cost.** One more round trip in a download. Some shifts are stored twice until they expire: at most those of the files that the leader was still merging.
