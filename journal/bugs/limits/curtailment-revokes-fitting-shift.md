# A curtailment revoked a shift that fitted

`history/curtailment_revokes_fitting_shift`, found by an independent tester (a model). With a replacement undecided, another operator's shift was revoked needlessly.

- **Cause.** The selection assumed that each shift frees its whole power, but a paired shift frees only what exceeds the other.
- **Fix.** The scan reads the pairs first, and counts what each shift adds beside its paired shift while that stays.
- **Cost and limits.** Each scan also reads the line's open shifts.
- **Test.** `tests/reservations/test_curtailment.py::test_curtailment_spares_a_shift_that_fits_beside_a_replacement`
