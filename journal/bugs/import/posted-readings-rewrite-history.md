# Posted readings changed intervals that they did not cover

- Case: four expected-failure tests, found by an independent tester (a model).
- Symptom: A posted reading undid imported corrections nearby, and restored removed readings. A sample cut off the period around it. A shorter replacement left the old power.
- Cause: Every mean near a reading was rewritten and none erased; a reading ended at the next one's start; `data remove` and `data rename` ignored the raw readings.
- Fix: Only means that a request changes are written or erased. A period resumes after the readings inside it. Removal and rename include the raw readings.
- Cost: Each request computes its means twice.
- Test: `test_posted_reading_keeps_an_imported_correction`, `test_period_resumes_after_a_sample`, `test_removed_readings_do_not_return`, `test_shorter_replacement_leaves_a_gap` in `tests/history/test_misreads.py`.
