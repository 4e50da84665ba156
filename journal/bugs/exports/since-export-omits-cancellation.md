# An export with `--since` omitted a cut-off source's cancellation

Case `since_export_omits_cancellation`, found by an independent tester (a model). The line's export had no rows, and exited with 0.

- **Cause.** Only the returned rows were checked, and `--since` had removed the shift whose ending was missing.
- **Fix.** Each page looks for a lagging source's capacity-holding shifts in its ID range, whatever their timestamps. The period's end gives no exemption, since any ending would add a row.
- **Cost.** One more scan for each page and lagging source.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_incremental_export_needs_the_sources_of_earlier_shifts`
