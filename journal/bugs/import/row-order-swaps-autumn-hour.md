# Row order swapped the autumn hours

- Case: `reports/row_order_swaps_autumn_hour`, found by an independent tester (a model).
- Symptom: In a table sorted by load, values of the two repeated hours changed places.
- Cause: The first of two rows was the earlier hour, unless most of the table descended.
- Fix: The rows around the repeated hour must be in time order or its reverse, or have equal values.
- Cost: Such unordered tables are refused.
- Test: `tests/history/test_intervals.py`; `test_row_order_does_not_swap_the_repeated_hour` in `tests/history/test_misreads.py`.
