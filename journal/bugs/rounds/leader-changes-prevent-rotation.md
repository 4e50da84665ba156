# Changes of the aggregators' leader kept a removed operator's key in use

Case `known_leader_changes_prevent_rotation`, found by an independent tester (a model). One of 14 operators was removed while another was down, and the leader restarted every 20 s.
No key generation began, and rounds kept using the key of which the removed operator had a share.

**Cause.** The grace period for absent operators was in the leader's memory, so each leader began its 30 s again. The first key, a scheduled rotation and a lost share had the same fault.

**Fix.** From cluster version 7, each poll states for how long the operator has been told that an epoch is due (`wait_ms`). Once ten have waited for the whole grace period, a new relay
waits only 2 s, in which the running operators find it. Four dishonest operators cannot shorten the wait. After a failed attempt, the same relay waits for the whole period, as before.

| Only considered | Why not |
| --- | --- |
| Count from the log time at which the epoch became due | The log has no such time for a lost share, a requested rotation or the first key |
| Skip operators that missed the last round | There may be no round, and an operator can contribute without polling |
| Restart an operator's count when it joins an attempt | Periodic leader changes could then interrupt every attempt at the same point |

**Tests.** `tests/rounds/simulation/test_key_grace.py`, and the two tests of the grace period in `tests/rounds/keys/test_epochs.py`.

**Cost and limits.** One more field in a poll. A leader must still last for 2 s and one attempt. Exclusions were still in the leader's memory, which was
[a bug of its own](leader-change-forgets-suspects.md).
