# A sink's owner read the power of a replacement in a competitor's sink

Case `sink_owner_reads_replacement_elsewhere`, found on real processes by an independent tester (a model). The `tag` of the replaced row had the replacement's power.

- **Cause:** A replaced row stores its overlap in `tag` and `limiting_interval`. [The first fix](sink-owner-reads-job-terms.md) cleared only the page's decoded copy, and no totals.
- **Fix:** `redact_jobs` clears those fields in other operators' rows, and a sink's totals omit other operators' overlaps. The owner still sees that the shift ended as `replaced`.
- **Cost:** None measured.
- **Test:** `tests/reservations/test_disclosure.py::test_sink_owner_reads_nothing_of_a_replacement_elsewhere` compares raw scan, event and totals pages.
