# An objection confirmed a fast clock, and survived a rebuild

Case `objection_confirms_fast_clock`, found on real processes by an independent tester (a model). Fixed. It was an unreleased regression of [the objection to slow clocks](alliance-boots-with-slow-clocks.md).

- **Symptom.** North had been 2 h ahead. After a common restart, south stepped to its only fast wall clock. With all clocks right and north rebuilt, both stayed `unknown`.
- **Cause.** The saved time was sent as a running clock, which also confirms. `force-recover --discard-log` kept the file `clock-offset`.
- **Fix.** A reading has the wall clocks and the negated saved time, which can only prevent a step. A region ignores it for a time that is not earlier, or that its own saved time verifies. Release 0.3.0 reads it as an objection to every time. `--discard-log` deletes the file.
- **Cost.** Regions that have all rebooted cannot tell whether the objecting one was ahead, and wait for its rebuild or `confirm-time`. A region whose wall and monotonic clocks lost the same time in an unreported pause ignores objections.
- **Tests.** `tests/reservations/simulation/test_wrong_clocks.py::test_objection_confirms_no_fast_clock` and `tests/raft/test_force_recovery.py::test_discarded_log_leaves_no_saved_time`.
