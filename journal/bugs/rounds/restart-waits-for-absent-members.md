# With five of 18 operators down, a restarted operator never rejoined (narrowed)

Case `known_restart_waits_for_absent_members`, found by an independent tester (a model). 13 of 18 operators published rounds. After two of them restarted, every round aborted.

**Cause.** The [restart rule](../../round-protocol.md) needed the attestations of all members but five, so that they share five operators with any ten endorsers. From cluster version 7 a round has [a larger quorum](../../roster-quorums.md).

**Fix.** Attestations also suffice if their signers pass `is_roster_quorum`. They then share five operators with the endorsers of any round, under any manifest, and none of the five is the restarted operator.
That takes 12 instead of 13 attestations with 18 members, and 19 instead of 27 with 32.

Before version 7, ten of 18 could endorse a round. So the rule applies only if the operator's signing record shows an endorsement under its own manifest of version 7: that disk is later than all such rounds.
The version of the round cannot serve, because the aggregators state it.

**Wrong guess:** that the operator could count itself, which gives 11 for 18 members. That is enough for an unchanged roster. But an old disk can also have an old manifest, and 11 share only four operators with a later roster's quorum.

**Tests.** `tests/rounds/simulation/test_restart_quorum.py`, and the counts in `tests/rounds/test_restart_rule.py`.

**Left.** With 15 or more members of which exactly a quorum runs, a restarted operator still waits for one more. One with a new disk needs all but five, and so does the confirmation of a model to its sites.
