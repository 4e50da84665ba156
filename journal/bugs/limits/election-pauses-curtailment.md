# An election paused a large curtailment

Found by its developer in a cluster with 200 million shifts: after 600,000 revocations, a new leader revoked nothing for 10 to 15 s.

**Cause.** The selection was only in the leader's memory. A successor repeated both passes, and read every revoked shift again before it found the next victim.

**Fix.** From cluster version 7, the leader writes [checkpoints](../../curtailment-checkpoints.md) to the log. A successor reads at most one span again.

**Tests.** `test_new_leader_continues_a_curtailment_after_a_few_pages`, `test_new_leaders_continue_a_proof_without_reading_its_victims_again` and `test_successor_continues_a_curtailment_from_the_log`.
The tests against the naive model now resume from checkpoints.

**Cost.** At most one entry for each 32,768 victims is applied in Python, and has up to 256 kB more.
