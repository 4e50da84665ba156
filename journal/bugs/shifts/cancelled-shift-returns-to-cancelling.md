# A rebuilt region exported `cancelled` shifts as `cancelling`

Found by an independent tester (a model), who reviewed a test that had been changed to wait until the status was gone.

- **Cause.** A rebuild asked every region again to release a cancelled shift, and could end before they answered.
- **Fix, from cluster version 5.** A region's report that it has released the shift counts as its answer.
- **Cost.** None.
- **Tests.** `tests/reservations/test_several_recoveries.py::test_cancelled_shift_is_cancelled_when_the_rebuild_ends`. `tests/compatibility/test_upgrade_from_version_5.py` compares the first export again.
