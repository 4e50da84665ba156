# A region whose log time is ahead needs a rebuild

KR15, found by a review of the journal and documents (a model). It is open, and no fix was built. After a confirmed step of 2 h, corrected clocks do not bring the region back.

- **Cause.** Log time never decreases.
- **What a fix needs.** A way to undo a step: recycled ledger cells, timestamps that are also event cursors, and IDs that were refused as expired ([options](log-time.md#options)).
- **Why it cannot just serve.** While ahead, the region may have answered `refused`/`expired` to any ID from before its log time, without storing it. Its state is the same whether or not it did so for a given ID, so admitting IDs of the corrected time can accept a refused shift. Recording the latest such ID would help, but leaves the ledger and the cursors.
- **Until then.** The region refuses: its clock reads `ahead`, and it rejects requests until that time or `force-recover --discard-log`, which loses line changes and cursors.
- **Test.** `tests/reservations/simulation/test_open_clock_bugs.py::test_region_that_was_ahead_serves_after_its_clocks_are_corrected`, an expected failure.
