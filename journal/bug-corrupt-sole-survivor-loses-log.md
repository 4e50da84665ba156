# A corrupt sole survivor can be recovered only without its log

KR13, found by a review of the journal and documents (a model). It is open, and no fix was built. One corrupt page blocks `force-recover`, and `--discard-log` loses the intact line changes too.

- **Cause.** The page has no other copy in the region. Dropping it could revive an older state of a shift, and release its power twice.
- **What a fix needs.** A recovery that keeps the audit trail and rebuilds only the shifts from the other regions.
- **Until then.** The command refuses and names the file. After `--discard-log`, the old files are set aside and the lines refuse shifts until they are confirmed.
- **Test.** `tests/raft/test_open_bugs.py::test_corrupt_sole_survivor_keeps_its_log`, an expected failure.
