# A coarsely rounded copy of a regular load is stored

`rounded_regular_copy_is_stored`, found by an independent tester (a model). Five of five copies, rounded to about 1% of the peak, were stored. It is open: there was no time for an attempt.

- **Cause.** All 24 quantized hours must agree, and each day repeats the same mismatch.
- **What a fix needs.** Comparing normalized profiles with a tolerance instead of by hash.
- **Test.** `tests/history/test_regular_copies.py::test_coarsely_rounded_copy_is_refused`, an expected failure.
