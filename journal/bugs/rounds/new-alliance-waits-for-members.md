# A new alliance with 13 of 18 members running never trains (open)

An independent tester (a model) saw it once on real processes. The deployment guide said that 10 suffice. In the simulator, 13 of 18 generate a key and abort every round, and 14 publish.
The abort reason blamed the round in which an operator starts, although the operators' status named the cause after 30 s.

**Cause.** The restart rule accepts a roster's quorum of attestations [only from a disk with an endorsement of version 7](restart-waits-for-absent-members.md). A new disk has none, so it needs 13 of the 17 others.

**Why it stays.** A new disk cannot tell a new alliance from an upgraded one in which it was wiped. Before version 7, ten of 18 endorsed a round. Those can be the wiped operator, four deviating ones and the five that are silent now.
None of the eight honest attesters then has the receipt of that round's ledger, so proceeding can refund a privacy budget, and with slow clocks give a second endorsement. This is argued, and was not simulated.

Only considered: a manifest field for the version at which the alliance was created. It would lower the need from 14 of 18 to 13, and from 28 of 32 to 20, but changes a signed format and a privacy rule, with no time left to attack it.
The manifest's active version cannot serve, since an upgraded alliance has the same.

**What changed.** The guide says "all but four". From cluster version 7, the abort reason also names the confirmation of a start, and points to the status.

**Tests.** In `tests/rounds/simulation/test_member_counts.py`, `test_new_alliance_publishes_with_13_of_18_members` is the expected failure, and `test_action_names_the_members_that_a_new_alliance_lacks` starts a fourteenth.
