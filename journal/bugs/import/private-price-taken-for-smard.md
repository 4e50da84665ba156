# Do not take a total price for a SMARD column

- Case: `reports/private_price_taken_for_smard`, found by an independent tester (a model).
- Symptom: `date,Total price [€/MWh]` was read in German time and labelled public.
- Cause: The pattern for SMARD's total load also matched prices.
- Fix: A `Total price` column does not identify a SMARD file.
- Cost: no format change; speed was not measured. Data stored earlier is not repaired.
- Test: `test_total_price_is_private` in `tests/history/test_misreads.py`.

That fix was incomplete: `connectors/private_table_still_taken_for_smard`, found by an independent tester (a model). Headers that only started like SMARD's still matched. Now they must match whole, and unless they state SMARD's resolution, a conflicting `--timezone` is refused. Test: `tests/history/test_time_headers.py`.
