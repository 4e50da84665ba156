# After a recovery from an old backup, forgotten IDs got false responses

Found by an independent tester (a model), on real processes: `recovery_revives_forgotten_shifts`. A cancelled shift read `accepted`, and an accepted one `refused`. Fixed from cluster version 5.

- **Cause.** A backup's age counts as a time step, so the floors stayed at the backup's time for two days. The peers had forgotten that period, and reported nothing of it.
- **Fix.** REPORTS_FINISHED carries the sender's two floors. The region adopts the highest when its rebuild ends, but none above what its own log time and settings give, so a peer that is ahead deletes nothing early. Until then it rejects requests for shifts below them with `rebuilding`. The expiry of revocations still ignores the step.
- **Cost.** Two more registers in a snapshot.
- **Undecided shifts.** A shift that was undecided in the backup was revoked with `region_recovered`, although its peers had only forgotten its acceptance. If it is below the adopted floors, the end of the rebuild now releases and forgets it, with no event. A refusal would be as false as the revocation. A revocation that is unacknowledged in the backup is true, and still reaches its site again.
- **Tests.** `test_source_forgets_the_shifts_that_its_peers_have_forgotten`, `test_forgotten_shift_that_is_undecided_in_the_backup_is_not_revoked` and, for the bound, `test_peer_that_is_ahead_does_not_shorten_retention` in `tests/reservations/test_old_backups.py`.
