# A table sorted by local time swapped the autumn hours

`sorted_table_still_swaps_autumn_hour`, found by an independent tester (a model). After a spreadsheet's sort, eight quarter hours were swapped.

- **Cause.** Rows in the order of their local times were accepted, although the order of equal times says nothing.
- **Fix.** That rule is removed. The rows must be in time order or its reverse.
- **Cost.** A stable ascending sort, which was read correctly, is refused too. Hourly rows look the same in both orders, so a swap there cannot be detected.
- **Test.** `tests/history/test_misreads.py::test_rows_sorted_by_local_time_are_refused`
