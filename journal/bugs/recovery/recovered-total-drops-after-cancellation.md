# Cancellations erased a recovered total

`operations/recovered_total_drops_after_cancellation`, found by an independent tester (a model). After a forced recovery, cancelling three long shifts removed a forgotten shift's energy from a past interval.

- **Cause.** A region keeps its own total or an imported one, and chose by `event_count`. An ending counts in every interval of its window, past ones included, so the incomplete total overtook the imported one.
- **Fix.** The choice compares what events change in that interval: more shifts, then more revoked energy, then less energy. It is made on reading, so it also corrects stored totals, and needs no activation.
- **Rejected.** Counting an ending only from its own interval on would make old and new counts incomparable.
- **Cost.** None.
- **Test.** `tests/reservations/test_settlement.py::test_later_endings_keep_a_recovered_total`
