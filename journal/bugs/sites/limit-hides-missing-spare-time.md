# A limit hid that a job had no spare time

Case `limit_hides_missing_spare_time`, found on real processes by an independent tester (a model). Its interval was decided only 15 s ahead, and after a call of 50 s it lacked 9.7 of 83.3 kWh.

- **Cause:** The spare time counted the whole power cap as free.
- **Fix:** It counts the import limits, and no room below a job's minimum power.
- **Cost:** None measured.
- **Test:** `tests/site/test_solver_faults.py::test_time_under_a_limit_is_not_spare_time`.
