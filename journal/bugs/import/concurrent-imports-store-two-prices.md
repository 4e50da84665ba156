# Check a region's price under the write lock

- Case: `reports/concurrent_imports_store_two_prices`, found by an independent tester (a model).
- Symptom: Concurrent imports stored two prices for one region.
- Cause: The stored prices were listed before the write lock was taken.
- Fix: Check a region's price under the write lock.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_price_stored_before_the_write_lock_is_seen` in `tests/history/test_misreads.py`.
