# Two replaced groups that hear each other kept refusing and accepting (open after a false declaration)

Case `replaced_groups_grant_each_other_leases`, found by an independent tester (a model). Release 0.5.0 has it too.

- **How it showed.** North and central were cut off together from south and the authority. North's standby was promoted, central was recovered on new machines, and north's lines were confirmed.
  North's old and new group then each accepted 300 MW on one 400 MW line. The old one also refused an ID that the new one had accepted, and the new one did not find the old one's shift.
- **Cause.** [The lease](../../final-answers.md) rests on "a rebuild needs every peer, and a peer echoes no group that it knows to be replaced". The peer that answers the rebuild is central's
  *new* group. Its old group learns of neither epoch, so it echoes, votes and witnesses without end. It takes overlapping recoveries: if one ends first, the other region's group knows its epoch.
- **Wrong guess.** The manual asked to stop old replicas only because of their lookups. Then it and `cerise region recover` said that they must be stopped. That was no fix.
- **Fix.** The authority signs a second, overlapping recovery only if one of the two old groups is *fenced* (`cluster/fencing.py`): every replica of its region answers with the current revision, or is stopped in the authority's directory,
  and at most a minority has ever got another key or host. Otherwise the command waits 30 s, changes nothing and exits with 4, unless `--old-replicas-stopped` declares the machines off.
  Until then the first new group rebuilds and decides nothing, so the old groups are the only ones that answer. Commands that run at once are checked again, since the revisions are signed one by one.
- **Cost.** Two regions that lose their machines together need the option. So may two that lose only their disks, if most machines of both were ever replaced or moved. The manifest gains `relocated_names`. Replicas run no new code.
- **What remains.** A false declaration brings the bug back. So does a new machine with both the key and the host name of one that still runs, or a change of hosts that release 0.5.0 signed and that kept the keys.
- **Test.** `tests/reservations/simulation/region_loss/test_replaced_groups.py`, whose `declaration` cases are expected failures, `tests/reservations/test_fenced_groups.py`, and the last test of `tests/cluster/test_remote_recovery.py`.
  The simulated cases with connected and with restarted old groups also passed with 30 further seeds. With real processes and two simultaneous commands, one recovery was signed. After old central was stopped and the other was signed, old north rejected every request.
- **Wrong step.** The fix's commit deleted both expected failures, and asserted the overload after a false declaration as the expected result. A review by a model found that, and they are back.

## Why no rule can do without the administrator

Take north, central and south, and a line of 400 MW from north to central. Nodes learn only from messages, their disks and their clocks, and a silent machine looks like a dead one. The product has two properties:

1. **An outage of one region stops no shift between the other two,** however long it lasts and without the authority, which is normally off.
2. **After two regions have lost all their machines, the administrator can make the line take shifts again.**

| Run | Old north and old central | South, the authority and the new machines | Result |
| --- | --- | --- | --- |
| A | Run, and hear each other and their sites | Off from time 0 | By 1, old north accepts 300 MW at any later time *t* |
| B | Destroyed at time 0 | Recover both regions. The administrator says, truthfully, what the product asks | By 2, new north accepts 300 MW at some time *t* |
| C | As in A | As in B, with the same words from the administrator | A partition separates the two columns and their sites from time 0 |

In C, every node of the first column has the same inputs as in A, and every node of the second the same as in B. So both accept at *t*, and the line carries 600 MW.
The argument uses nothing of the protocol, and allows perfect clocks. So a rule must give up 1 or 2, or have an input that differs between B and C. Only somebody who can see the old machines has one, and the declaration is that input.

The sites of the old side cannot supply it either, since the partition may hold them too. If they can be reached, asking them [before the line's confirmation](../../../docs/control-room.md#after-a-recovery) finds the shifts that were accepted until then, but no later ones.

In numbers: if a lease needs L of R regions, R - L may be down, and L - 1 can be recovered together without trust. With three regions, today's lease is already a majority.

## Options

`experiments/lease_quorums.py` ran the first two in the simulator, with 5 seeds, and with the authority's check overridden.

| Option | Overloaded runs | Shifts accepted between two regions while the third is down | Assessment |
| --- | --- | --- | --- |
| A lease from most regions (2 of 3) | 5 of 5 | 100 of 100 | It helps only from four regions on, where it also stops every pair that is cut off |
| A lease from all regions | 0 of 5 | 0 of 100 | Any region's outage stops the alliance |
| The authority's check | None without a false declaration | Unchanged | Chosen |

| Option (only considered) | Assessment |
| --- | --- |
| A lease from the authority | It would stop every region whenever the authority is off, which is its normal state |
| `line confirm` fails while a replaced group of both ends may have a quorum | Insufficient. The old group still refuses IDs that the new one accepts on other lines, and accepts shifts that nobody settles |
| Take a retired key, or a replaced machine, as proof | Wrong. The old groups never get the revision that retires it |
| Sign at once, and hold the end of the rebuild until the evidence or a declaration arrives | The same guarantee, with new replicated state and a second revision |
| Delete the option | It gives up 2. A rebuild needs every region, so the two would never serve again |
| A region stops once any other has been silent for a time T, unless the authority signs an extension. A second recovery waits T | It gives up 1 after T, and delays 2 by T. Hours of an outage are ordinary, so T would be days. The shifts that the old groups accept until T run for up to 48 hours more, so the lines would stay closed for those too, or still depend on a person's word |
