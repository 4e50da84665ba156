# Aggregators advised a forced recovery after a clock correction

Found by an independent tester (a model). Aggregators that published normally advised `force-recover --discard-log` in `/status`, which they refuse.

- **Cause.** They shared the regions' advice for log time that is ahead.
- **Fix.** Only a group that others can rebuild gives it. Aggregators still report `clock` as `ahead`.
- **Test.** `tests/rounds/simulation/test_clock_correction.py::test_status_advises_no_recovery_after_a_correction`
