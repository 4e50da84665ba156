# `export --at` billed a cut-off source's cancelled shift

Cases `at_export_bills_cancelled_shift` and `totals_bill_cancelled_shift`, found by an independent tester (a model).

- **Cause.** A moment before the outage was served like a past period, but its energies are not clipped. Totals likewise cover a whole interval.
- **Fix.** Only `--summary` now passes its exact end (`create_summary_filter`), because it uses nothing but counts and clipped energies. Other totals need the source until the end of their last interval, and rows until their shifts have ended. That undoes most of [this fix](past-period-export-is-refused.md), which had also let rows show an outdated `status`, `ended_at` and `released_at`.
- **Cost.** While a source is cut off, the rows of a past period exit with 4 if one of their shifts was still running.
- **Limit, by the code.** A revoked shift whose window had passed before the outage, but which the source had not released yet, lacks its `released_at`. Its energies are right.
- **Tests.** `test_transit_export_serves_a_past_period_of_a_running_shift`, `test_totals_of_an_interval_that_outlasts_the_source_are_refused` and `test_rows_of_a_past_period_show_no_outdated_status` in `tests/reservations/simulation/test_stale_reads.py`
