# Checkpoints of a curtailment

## Problem
[An election paused a curtailment](bugs/limits/election-pauses-curtailment.md) in proportion to what had been revoked, and discarded up to a minute and a half of selection.

## Options
| Option | Result |
| --- | --- |
| Start at the most recently revoked shift (considered) | Needs no state, but is right only for a limit of 0 |
| Let followers select too (considered) | Triples the reading, and their scans start at different entries |
| Put the plan in replicated state (considered) | Survives restarts, but changes snapshots and audit digests for something that only saves time |
| **A command that replicas only remember** | Like the position of a resend |

## Design
A checkpoint follows the commands of the spans that it covers, in the same queue. A new limit of its counter deletes it, and the successor compares the limits as the old leader would have.

- **In the last pass** it has the cutoffs, the spared keys, the undecided victims, the spans and the position. The successor continues that scan as of its creation, as after a change of files.
- **During a proof** it has the pivot, a time, and the load of the later shifts that were not proven. The successor starts a new scan, whose proof subtracts that load instead of reading them.
  An exceeded interval takes no shift or replacement, so the load can only have fallen.

## Wrong guesses
- **That the cutoffs suffice.** An interval that the second pass closes early can get a cutoff below shifts that the first never removed, so the spans' restrictions are needed too (by reading).
- **That undecided victims can simply be sent again.** That is harmless, but 14 of 70 seeds of the model tests counted keys twice. They are read again.
- **That the model tests check the skipped load.** They passed without it. `test_continued_proof_subtracts_the_shifts_that_it_has_passed_over` does not.
- **That a proof's checkpoint is valid whenever it is queued.** The step that ends the planning drops the waiting commands, so it writes none (by reading).

## Left
- The two passes start again if the leader changes before they have ended.
- A replica that has restarted since the last checkpoint, or has used it in an earlier term, lacks it.
