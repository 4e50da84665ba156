# A period before a source's outage could not be exported

Case `past_period_export_is_refused`, found by an independent tester (a model). If a shift still ran, `--at`, the rows and a summary with an unaligned end exited with 4.

- **Cause.** The [check for missing endings](transit-summary-bills-cancelled-shift.md) compared the outage with the shift's end, or with the period's end rounded up to an interval.
- **Fix.** The filter carries the exact end. A source whose messages are complete until then is not checked.
- **Cost.** Rows then omitted an ending after the outage, so the fix [now covers only the summary](at-export-bills-cancelled-shift.md). Through a client or gateway of 0.3.0, a summary that cuts an interval needs the source until that interval's shifts have ended.
- **Limit.** An undecided shift in the period's last interval still fails the export, since its acceptance would add a row.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_transit_export_serves_a_past_period_of_a_running_shift`
