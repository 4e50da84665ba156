# A rolled-back region stayed in its cold start if its leader failed while reading its outbox

An independent tester (a model) recorded it as the limit of [an earlier fix](../../independent-checks-0.5.md). Its status offered `cerise node resume`, although a peer could show the rollback.

- **Cause.** The hash of an acknowledged message may be in a file. While the leader read that, its next entry recorded the acknowledgement, and every replica dropped the message. The next leader had nothing to compare, and the peer halted the stream.
- **Fix.** An entry records an acknowledgement only once its hash has matched. That is the leader's choice, so it needs no cluster version.
- **Wrong guess.** The first simulated case found the rollback without the hash, from the peer's receipt of a message that the old disks lacked. It now drops that direction before the lost change.
- **Cost.** A spilled backlog is dropped one read later.
- **Test.** `test_rollback_is_found_although_the_leader_fails_while_it_reads_its_outbox` in `tests/reservations/simulation/test_cold_start.py`, and `test_next_leader_compares_the_hash_that_its_predecessor_was_reading`
