# A region whose log time is ahead needs a rebuild

KR15, found by a review of the journal and documents (a model). It is given up after one attempt. After a confirmed step of 2 h, corrected clocks do not bring the region back.

- **Cause.** Log time never decreases.
- **Attempt, undone.** A leader that is `ahead` gave its next entry the corrected time. Applying that entry lowered the admission floor, the deletion lag and the ledger's interval. The test below passed, and the simulator showed two wrong answers:
  - An ID that the wrong time had made `refused`/`expired` was accepted when repeated.
  - A new shift of 0.083 MWh was exported with none. Timestamps are event cursors and cannot decrease, so its acceptance was stamped after its window.
- **Why the stored state permits no fix.** Such a refusal is not stored. The state is the same whether or not the region has refused a given ID from before its log time, and every ID of the corrected time is one.
- **What a fix needs.** A replicated record of the latest refused ID, settlement times apart from the cursors in every row and stream message, and a recount of the ledger after a step of over 21 h. One refused ID of the wrong time would still keep the region closed.
- **Until then.** Once other regions or `confirm-time` confirm the corrected clocks, the region reads `ahead`. It rejects requests, cancellations, lookups and line changes, and votes no. That ends 30 s before the clocks reach its log time, or with `force-recover --discard-log`, which loses line changes and cursors. Before that confirmation it decides by the wrong time, as after a real outage.
- **Prevention.** `confirm-time` now [refuses a time that most reachable regions dispute](../../time-sources.md), so the region keeps the right time and serves after the correction. It still gets ahead if the others are unreachable or wrong too, and `cerise region recover` then rebuilds it.
- **Tests.** `tests/reservations/simulation/test_region_ahead.py` has the refused confirmation and the rejections, which fail with the attempt.
