# An isolated region adopts slow clocks after an outage

KR16, found by a review of the journal and documents (a model). It is open, and no fix was built. After an hour without power, it accepted the cancellation of a shift that had run, which erases its energy.

- **Cause.** Machines without a hardware clock boot at their last saved time. With no other region reachable, the input equals that of a restart within 30 s.
- **What a fix needs.** Removal of rule 2 in `raft/core/clock.py`, so that every isolated restart waits for `confirm-time`. Keeping the rule within one boot of the machines would limit that cost to power losses.
- **Until then.** The settlement is wrong without a warning. If any other region is reachable, the region refuses the slow time.
- **Test.** `tests/reservations/simulation/test_open_clock_bugs.py::test_isolated_region_with_slow_clocks_does_not_cancel_a_finished_shift`, an expected failure.
