# An isolated region adopted slow clocks after an outage

KR16, found by a review of the journal and documents (a model). Fixed. After an hour without power, a region accepted the cancellation of a shift that had run, which erases its energy.

- **Cause.** Machines without a hardware clock boot at their last saved time. Rule 2 in `raft/core/clock.py` measured the outage by the wall clocks alone, so it saw a restart within 30 s.
- **Fix.** A member that knows the time saves the offset of its log clock from `CLOCK_BOOTTIME`, with the boot ID. Rule 2 needs a member whose wall clock matches that offset and the time to adopt. Followers report their saved time in a last field of `AppendResponse`, which 0.3.0 ignores. A start writes nothing, so a second restart after a reboot does not pass either. A failed write is retried and stops nothing.
- **Rejected without being built.** The boot ID alone would accept wall clocks that were set back during a long outage of the processes.
- **Cost.** An isolated region waits for another region or `confirm-time` after all its machines have rebooted, however quickly, after a recovery from a backup that is under 30 s old, and when all its replicas start from 0.3.0's data at once.
- **Limit.** Regions that all boot at the same wrong time [confirm each other](alliance-boots-with-slow-clocks.md).
- **Test.** `tests/reservations/simulation/test_wrong_clocks.py::test_isolated_region_with_slow_clocks_does_not_cancel_a_finished_shift` and `::test_isolated_region_that_boots_with_slow_clocks_waits_for_the_time`; on real processes, `tests/cluster/test_wrong_clocks.py::test_isolated_region_needs_a_confirmation_only_after_a_reboot`.
