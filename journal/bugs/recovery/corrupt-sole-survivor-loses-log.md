# A corrupt sole survivor lost all of its line changes

KR13, found by a review of the journal and documents (a model). One corrupt page blocked `force-recover`, and `--discard-log` lost the intact limits, closures and quotas too. Those are now kept. The rest is open.

- **Cause.** The page has no other copy in the region. Dropping it could revive an older state of a shift, and release its power twice.
- **Fix.** If a file is corrupt, `--discard-log` replays the committed log until an entry needs a corrupt page. The new epoch starts from a snapshot with those line changes and no shifts. The command prints that entry's time. A log whose time is ahead is still discarded whole.
- **Cost.** The command verifies every file, and holds the log in memory.
- **Open.** Intact rows that no other region has, such as refusals and attestations, are still lost. `force-recover` refuses the disk until the operator passes `--discard-log`. A lookup of a lost refusal is rejected. A repetition of its request was refused after 120 s, but accepted after 1 s, as with [other lost decisions](recovery-loses-unreported-decisions.md).
- **Tests.** `tests/cluster/test_region_recovery.py::test_corrupt_sole_survivor_keeps_its_log`. The salvage of line changes and its tests ended with [cluster version 5](../../retiring-version-5.md).

## Attempts to keep the intact rows

Three prototypes ran on scripted regions. A line had a shift of 100 kW, a cancelled one of 200 kW and a refusal. Each run lost either the file with the acceptances or the file with the cancellation, and then rebuilt from the peers. The line should hold 100 kW.

| The survivor keeps | Acceptances lost | Cancellation lost | Totals | Refusal |
| --- | --- | --- | --- | --- |
| No rows (`--discard-log`) | 100 kW | 100 kW | Right | Lost |
| Intact rows, ledger and totals | 200 kW | -100 kW | Wrong | Kept |
| Intact rows, with an empty ledger and no totals | 100 kW | -200 kW | Wrong | Kept |
| Only the files of refusals | 100 kW | 100 kW | Right | Kept |

The first two prototypes release power twice, which would overload the line. The rebuild applies differences to the ledger and the totals, and nothing shows which transitions of the lost page those already count. Recomputing both from the intact rows was not built.

The third was right, but was not adopted. It keeps no attestation and no unsealed refusal. It also needs an interrupted `--discard-log` to resume with some files kept and others set aside, which was judged riskier than the loss of refusals, since those hold no capacity and are not settled.
