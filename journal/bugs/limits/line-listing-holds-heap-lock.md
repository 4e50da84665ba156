# During a large curtailment, a line listing made decisions late

Found by a developer (a model) with `benchmarks.stored_shifts`. Beside the rated load and 400,000 open revocations, one `line list` had 7,000 and 8,800 late decisions in two runs.

- **Cause:** Leaders of two regions stalled for 50 ms at a time, with 400 to 650 sleeps each, while another thread ran. A sample of the stacks showed that thread in `np.isin` on the tables' IDs.
  Recent NumPy puts them into a hash set, with one allocation for each. A replica has one malloc arena, so the loop's allocations wait for its lock.
  In a separate process with 400,000 IDs, a second thread slept 111 times beside `np.isin`, and never beside a sort.
- **Fix:** The listing sorts the IDs and searches them, which also takes 68 ms instead of 173.
- **Wrong guess:** That a loop of short NumPy calls kept taking the GIL back.
- **Test:** `tests/reservations/test_query_isolation.py`.
- **Result:** No decision was late in one further run with 200 million shifts.
