# A progress report took away an admission

`sites/progress_report_revokes_admission`, found by an independent tester (a model). A refused job that was listed earlier got the capacity.

- **Cause.** Every report cleared the admission, and candidates were admitted in list order.
- **Fix.** Only a report below the credit tests the job again, at once and beside the admitted jobs only.
- **Cost and limits.** None.
- **Test.** `tests/site/test_admission.py::test_progress_report_keeps_the_admission`
