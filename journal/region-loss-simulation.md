# Losing regions in the simulator

## Problem
The rules for the loss of a region had a model without Raft, and scripted tests without leaders. Neither had elections, snapshots, deferred messages or
a cold start during a recovery, and both were written with the rules. `tests/reservations/simulation/region_loss` runs the servers' own code, and judges it by what clients sent and got.

## Bugs
The first three have regression tests in `tests/reservations/simulation/test_cold_start.py`.

**Most peers cannot confirm a cold start.** The quorum intersected that of line changes, but a vote, a hold or a witnessed release can be in one peer alone.
With four regions and that peer cut off, an old copy served, changed a settled total and answered `revoked` for a cancelled shift. A lost transit vote
frees its line, and the next region's vote does not reveal that. Now every peer must confirm, which deletes the quorum. With two or three regions nothing changes.

**A limit was `applied` during a cold start.** One peer's receipt sufficed, while only the other had the vote for a running shift. That overloaded a line with three regions.
A change now takes effect, but stays `pending` until the log is confirmed.

**An old copy timed out a shift that the lost log had accepted.** The copy had the hold, and the participant lacked the decision. Its `ABORT` then erased the only evidence.
If no later frame of the region reached any peer, nothing shows the rollback at all: the disks equal those of a power loss. That happened in 1 of the first 37 rollbacks.

| Option | Assessment |
| --- | --- |
| Send nothing while unconfirmed or halted (considered only) | The markers must get through, and the copy still has a decision that a recovery from it keeps |
| Decide at the confirmation, and time out a late last vote (considered only) | Fixes the rollbacks that a peer reveals. The others lose an acceptance, and can overload a line |
| The same, but revoke (considered only) | No overload, but the acceptance is not settled, and every power loss sends revocations |
| Decide at the confirmation, and accept with every vote, however late | Chosen. It is the rule of a recovery, and loses no answer |

Its cost is a recovery's too: after a power loss, a shift that was answered `unknown` is settled from its hold until its site cancels it.
A bit in `awaited_mask` keeps the last vote from deciding, so votes and resends need no other rule.
