# `export --at` billed a cut-off source's cancelled shift

Cases `at_export_bills_cancelled_shift` and `totals_bill_cancelled_shift`, found by an independent tester (a model).

- **Cause.** A moment before the outage was served like a past period, but its energies are not clipped. Totals likewise cover a whole interval.
- **Fix.** `--at` fails while a selected shift may have ended since. That undoes the part of `past_period_export_is_refused` that concerns `--at`.
- **Cost and limits.** The second case is open, and was not attempted. `read_totals` with the filter of an unaligned `ExportQuery` can count its last interval in full. `--summary` needs that call for its counts, and is right.
- **Test.** `test_transit_export_serves_a_past_period_of_a_running_shift` and `test_totals_of_an_interval_that_outlasts_the_source_are_refused` in `tests/reservations/simulation/test_stale_reads.py`
