# With five of 18 operators down, a restarted operator never rejoined (narrowed)

Case `known_restart_waits_for_absent_members`, found by an independent tester (a model). 13 of 18 operators published rounds. After two of them restarted, every round aborted.

**Cause.** The [restart rule](../../round-protocol.md) needed the attestations of all members but five, so that they share five operators with any ten endorsers. From cluster version 7 a round has [a larger quorum](../../roster-quorums.md).

**Fix.** Attestations also suffice if their signers pass `is_roster_quorum`. They then share five operators with the endorsers of any round, under any manifest, and none of the five is the restarted operator.
That takes 12 instead of 13 attestations with 18 members, and 19 instead of 27 with 32.

Before version 7, ten of 18 could endorse a round. So the rule applies only if the operator's signing record shows an endorsement under its own manifest of version 7: that disk is later than all such rounds.
The version of the round cannot serve, because the aggregators state it.

**Wrong guess:** that the operator could count itself, which gives 11 for 18 members. That is enough for an unchanged roster. But an old disk can also have an old manifest, and 11 share only four operators with a later roster's quorum.

**Tests.** `tests/rounds/simulation/test_restart_quorum.py`, and the counts in `tests/rounds/test_restart_rule.py`.

**Left.** With 15 or more members of which exactly a quorum runs, a restarted operator still waits for one more. One with [a new disk](new-alliance-waits-for-members.md) needs all but five, and so does the confirmation of a model to its sites.

**Why the wait stays.** Let q be the quorum of n members. The restarted operator hears q − 1 others, and n − q are silent. Two runs look the same to it. In one, the silent members are down and its disk is current.
In the other its disk is old, and it has since contributed to a round whose endorsers were itself, the silent members and four deviating attesters. The aggregators kept the honest attesters out of that round.
No honest attester then has the receipt of that round's ledger, so a rule that proceeds in the first run refunds its sites' privacy budget in the second. That needs no wrong clock.
If the honest attesters' clocks are also behind that round, the operator can endorse a second manifest for it.

- With an odd n, those 1 + 4 + n − q endorsers are exactly a quorum. No rule at the restarted operator can tell the runs apart.
- With an even n they are one short. They are a quorum of the next roster, with one added member, whose manifest the old disk and the honest attesters lack. Attesting the manifest does not help, since they attest the old one truthfully.

`test_one_attester_fewer_can_share_only_dishonest_operators_with_a_round` checks both sets against `is_roster_quorum` for 15 to 32 members. The refund itself is argued, and was not simulated.

Only considered: a quorum that is larger by one removes the wait, by stopping the same alliance even without a restart. For an even n alone, later rosters could require one more of the earlier members,
which gives up "any four may stop" after a growth from 14. By the same count, 14 members, whose nine attesters let four stop, already have the gap of an even n while they grow.

**The status.** 30 s after its start, an operator that still lacks attestations has an `action`: start the named operators, or remove those that are gone.
`tests/rounds/simulation/test_member_counts.py` follows it with 16, 19 and 32 members.
