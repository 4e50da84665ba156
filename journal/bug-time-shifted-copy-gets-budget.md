# A rounded, time-shifted copy gets a second budget (open)

The rest of KT6, found by a review of the journal and documents (a model). A copy that is rounded to a tenth of its peak and shifted by 6 hours trains beside its original.

- **Cause.** The rounding changes the duplicate check's hashes, and directions are compared only at equal times.
- **Not attempted.** Comparing directions at other time lags, at the cost of one more comparison of every pair for each lag. There was no time.
- **Test.** `tests/learning/test_open_privacy_bugs.py::test_rounded_and_time_shifted_copy_gets_no_budget`, an expected failure.
