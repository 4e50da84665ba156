# Curtailing a line to a silent region deposed its owner's leaders

`unprotected_revocations_depose_leaders`, found by an independent tester (a model). With 1.2 million revocations for a paused neighbor, the leader changed every 2 to 3 s, and other lines failed.

- **Cause.** Each revocation added 160 bytes to the queue of unprotected outcomes, which every receipt swept and every snapshot copied.
- **Fix.** From cluster version 7, while every receiver lags by over 16,384 messages, the revocations of one site and route extend one record. It has their first timestamp, their whole
  range of intervals and their last stream position, so it is protected no earlier than any of them. The case now has no election, and every other request is accepted.
- **Options only considered.** Pausing the revocations bounds the queue, but leaves a failed line booked. Skipping unchanged blocks in the sweep leaves the memory and the snapshots.
  One record for each peer would make every site's exports wait.
- **Cost.** An export or attestation that such a record covers waits until the route has caught up, even if a witness has the shift's release.
- **Test.** `tests/reservations/test_merged_revocations.py`
- **Simulation.** No scenario lags that far. A copy that merged every revocation passed 72 seeds of `region-loss`, and 12 each of `region-loss-counters` and `reservations`.
