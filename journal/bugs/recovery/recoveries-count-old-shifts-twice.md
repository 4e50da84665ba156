# Two recoveries settled a shift twice

`operations/recoveries_count_old_shifts_twice`, found by an independent tester (a model). After a transit region and then the source were recovered, the line's summary had an old shift twice.

- **Cause.** The source answered the report of a forgotten shift with ABORT, which made the accepted row a refusal. Once that was forgotten, the source's resend inserted and counted the shift again.
- **Fix, from cluster version 5.** ABORT leaves an accepted row's status as it is. It only ends the hold of a revoked shift, which the source can no longer release.
- **Cost.** None.
- **Test.** `tests/reservations/test_several_recoveries.py::test_recoveries_in_turn_count_a_forgotten_shift_once`
