# A corrupt sole survivor lost all of its line changes

KR13, found by a review of the journal and documents (a model). One corrupt page blocked `force-recover`, and `--discard-log` lost the intact limits, closures and quotas too. Those are now kept. The rest is open.

- **Cause.** The page has no other copy in the region. Dropping it could revive an older state of a shift, and release its power twice.
- **Fix.** If a file is corrupt, `--discard-log` replays the committed log until an entry needs a corrupt page. The new epoch starts from a snapshot with those line changes and no shifts. The command prints that entry's time. A log whose time is ahead is still discarded whole.
- **Cost.** The command verifies every file, and holds the log in memory.
- **Open.** Intact rows that no other region has, such as refusals and attestations, are still lost. Keeping them needs a rebuild that recomputes the ledger and the totals, which was not built.
- **Tests.** `tests/cluster/test_corrupt_survivor.py` and `tests/raft/test_force_recovery.py::test_interrupted_discard_keeps_the_salvaged_state`. `tests/raft/test_open_bugs.py::test_corrupt_sole_survivor_keeps_its_log` is an expected failure.
