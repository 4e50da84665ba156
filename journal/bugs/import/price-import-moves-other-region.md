# Keep a stored price in its region

- Case: `connectors/price_import_moves_other_region`, found by an independent tester (a model).
- Symptom: Importing a price of the same name for another region took the first region's price.
- Cause: The new region overwrote the stored one.
- Fix: A stored price keeps its region: another region needs another `--name`, or `data remove` first.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_price_keeps_its_region` in `tests/history/test_misreads.py`.
