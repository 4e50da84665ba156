# Two replaced groups that hear each other keep refusing and accepting (open)

Case `replaced_groups_grant_each_other_leases`, found by an independent tester (a model). Release 0.5.0 has it too.

- **How it showed.** North and central were cut off together from south and the authority. North's standby was promoted, central was recovered on new machines, and north's lines were confirmed.
  North's old and new group then each accepted 300 MW on one 400 MW line. The old one also refused an ID that the new one had accepted, and the new one did not find the old one's shift.
- **Cause.** [The lease](../../final-answers.md) rests on "a rebuild needs every peer, and a peer echoes no group that it knows to be replaced". The peer that answers the rebuild is central's
  *new* group. Its old group learns of neither epoch, so it echoes, votes and witnesses without end. It takes overlapping recoveries: if one ends first, the other region's group knows its epoch.
- **Test.** `tests/reservations/simulation/region_loss/test_replaced_groups.py` has the second acceptance and the refusal as expected failures. Both pass if the old groups are also cut off from each other.
  The random scenario has not shown it: each replaced group runs on with a probability of 0.2 in an overlap, for 1.8 s, and is destroyed before the lines are confirmed.
- **Wrong guess.** The manual asked to stop old replicas only because of their lookups. It and `cerise region recover` now say that they must be stopped. That is no fix.

## Options
All were only considered. None was built, so there are no numbers.

The old groups receive exactly what two regions receive that are merely cut off from the rest. So a fix either stops those too, or makes the new groups wait until the old ones cannot decide.

| Option | Assessment |
| --- | --- |
| Holds and refusals need a lease from most regions | It stops the minority in every partition. It is also incomplete: in this case the old groups are two of three regions |
| A lease from the authority | It would stop every region whenever the authority is off, which is its normal state |
| `line confirm` fails while a replaced group of both ends may have a quorum | Insufficient. The old group still refuses IDs that the new one accepts on other lines, and accepts shifts that nobody settles. A recovered source that is no line's owner is not covered |
| Take a retired key, or a replaced machine, as proof | Wrong. The old groups never get the revision that retires it |
| An overlapping recovery ends only once, for all but one of its regions, most old members have reported the new epoch from their own keys | Left to try. It is automatic where the machines survive and only disks are lost. It never ends if the machines are gone or cut off, so it needs the next row. The manifest must record the old members, since `member approve --replace` precedes the recovery |
| The administrator declares the old machines stopped, in the signed revision | Left to try, with the previous row. It is the only evidence about a machine that does not answer, and a false declaration brings the bug back. It adds a step to the recovery of two regions, and must cover the simultaneous commands and the promotion |

The last two together change the manifest and the end of a rebuild. They need the region-loss simulator to keep connected old groups running through the confirmation first.
