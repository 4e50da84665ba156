# Enable secure_delete for every history write

- Case: `reports/remove_leaves_readings_in_file`, found by an independent tester (a model).
- Symptom: With some SQLite builds, `data remove` left renamed readings in the file.
- Cause: Only removal enabled `secure_delete`, so pages freed earlier kept their content.
- Fix: Enable secure_delete for every history write.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_removal_erases_renamed_readings` in `tests/history/test_misreads.py`.
