# A forced recovery refused or moved an accepted shift

`operations/forced_recovery_refuses_accepted_shift`, found by an independent tester (a model). A cut-off leader logged a request that its successor accepted. Recovered from that disk, the region called the shift `refused`, or moved it, and overbooked the line.

- **Cause.** A recovery applies the survivor's uncommitted entries. A report changed no refused row, and no window or route.
- **Fix, from cluster version 5.** `adopt_booking` gives a row that was never accepted the reported booking, and keeps its ending. During a rebuild a reported hold outranks a refusal too, since the site may have heard an acceptance that no other region did. That shift is revoked.
- **The reverse case.** The disk can have an uncommitted acceptance of a shift that was refused. A region that has the refusal ends the shift as of its acceptance, and reports that before the source answers for it.
- **Two acceptances.** A simulation with a cut-off leader showed that regions kept different times if both logs accepted the shift. The later, committed one now replaces the other, also in the totals.
- **At any version.** A rebuilding region answers `rebuilding` for a refused ID, and sends nothing before its streams are reset.
- **Cost and limits.** A real refusal whose ABORT was undelivered becomes a revocation. The event feed keeps the uncommitted refusal before the acceptance, and a listing of refusals can show it until it is forgotten. An uncommitted acceptance stands if no other region has the refusal. Uncommitted endings have [their own fix](uncommitted-ending-of-older-disk.md).
- **Since then.** A recovery [drops the uncommitted entries](uncommitted-replacement-ends-shift.md) of a disk of version 5, so these rules serve older disks.
- **Tests.** `tests/reservations/test_uncommitted_entries.py`, and `test_nothing_is_sent_until_the_log_has_the_epoch_of_a_forced_recovery` in `test_peer_channel.py`.
- **Open.** If no other region has the refusal, the shift reads `accepted` and is settled although its site was refused. It overloads nothing. The surviving disk is the same as if the acceptance had committed, so a fix must revoke every acceptance beyond the known commit index, or store refusals in another region before answering. Neither was built. Expected failure: `tests/reservations/test_open_rebuild_bugs.py::test_uncommitted_acceptance_of_an_unreported_refusal_is_not_settled`.
