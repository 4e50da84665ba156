# The leader guessed which requests form a batch

Found by a developer (a model) who checked the [fix of batch order](../shifts/batch-decided-out-of-order.md), and reproduced in the simulator. An independent tester (a model) showed the second effect on a real cluster (`batch_overtakes_sealed_replacement`). While the base of a replacement was read from disk:

1. The site's unrelated reservations waited too, if they reached the leader in the same payload.
2. The rest of the replacement's batch overtook it, if the search queue had split the batch over several entries.

- **Cause.** Forwarded requests had no batch boundaries, so the leader took a site's requests in one payload for a batch.
- **Fix.** The gateway marks every item of an HTTP batch but the first, in `route_mask`, which leaders of all releases overwrite before they log it. Only a marked request waits for its predecessor.
- **Limits.** The rest of that batch must still wait, since it is decided in order, and is `overloaded` after half of `deadline_ms`. Frames of the binary protocol, which promises no order of decisions, and batches through a gateway of release 0.3.0 are not marked. Nor are pipelined HTTP requests, so a later one can overtake such a replacement (`pipelined_request_overtakes_replacement`). Delaying it would break R24, and only an HTTP batch is promised an order.
- **Test.** `tests/reservations/simulation/test_cold_batches.py`
