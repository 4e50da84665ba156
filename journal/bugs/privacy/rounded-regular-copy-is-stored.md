# A coarsely rounded copy of a regular load is stored

Superseded by [declared privacy IDs](../../privacy-ids.md).

`rounded_regular_copy_is_stored`, found by an independent tester (a model). Five of five copies, rounded to about 1% of the peak, were stored. Such a copy is now [unconfirmed](idle-day-grants-second-budget.md), so it gets no budget. Refusing it was given up.

- **Cause.** All 24 quantized hours must agree, and each day repeats the same mismatch.
- **Failed attempt.** With 16, 9 and 8 quantization steps instead of 31, the check found 64, 107 and 98 of 200 rounded copies instead of 18.
- **Only considered.** Refusing profiles within a tolerance would also refuse similar meters, whose sites could then forward nothing.
- **Test.** `tests/history/test_regular_copies.py::test_coarsely_rounded_copy_is_refused`, an expected failure.
