# Five stopped members of an earlier roster stop training (open)

An independent tester (a model) saw it once on real processes. An alliance had grown through rosters of 9, 11, 19, 25 and 32, and then removed five founders. After five key holders were killed, 22 of 27 members ran and every round aborted with
"22 endorsements, 0 partial decryptions and 0 model signatures at the deadline; 10 matching ones of each are required". The manual promised a new committee.

**Cause.** The committee is not at fault. A quorum must [overlap every earlier roster](../../roster-quorums.md). Fourteen of the 19 were still members, and `is_roster_quorum` needs all but four of those, so ten. The five were all among them, which left nine.
So no holder released a partial decryption. The round log knows only the key's quorum, and reported counts that looked sufficient. The cause was only in the operators' log files.

**Wrong guesses.** That the rule which rotates the key misses a round without any partial decryption. It does, rightly: another committee would wait for the same endorsers.
And that five stopped founders always suffice. With rosters of 14 and 27, the simulator kept publishing, because nine of 14 are enough. It takes six, or five once a founder has been removed.

**Why it stays.** Two runs look the same to the 22. In one, the five are down. In the other, dishonest aggregators run a second log for them, under the manifest of 19, which is the latest that they have.
With four deviating operators and three of the removed ones, who may not know of their removal either, they are that roster's quorum of 12. If the 22 proceed in the first run, the second has two models for one round.
The rule already accepts that risk where four members are silent, and counts removed signers among the deviating ones. Each further silent member would take one from the four that may deviate.

Only considered: dropping an earlier roster once enough of its members have signed that they have a later manifest. That is a new signed statement and a new manifest field, and a restored disk forgets the manifest that it signed for.

**What changed.** From cluster version 7, the abort reason says that no holder decrypted and what holders need, or else gives the key's real quorum instead of 10. Each operator's `action` names the members that did not endorse, until a round has its quorum.
Starting one of the five, or removing them, resumes training. The manual says so. There is no cost.

**Tests.** In `tests/rounds/simulation/test_member_counts.py`, `test_14_of_19_members_publish_without_five_founders` is the expected failure, and `test_action_names_the_founders_that_a_quorum_lacks` follows both remedies.
That test's sequence also ran once on real processes: with 14 of 19 running, every round aborted, the status named the five, and rounds published again 21 s after they were started.
