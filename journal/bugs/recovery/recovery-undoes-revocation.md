# A recovery turned a revoked shift back into an accepted one

Case `recovery_undoes_revocation`, found by an independent tester (a model).

- **How it showed.** A cut-off region revoked a shift, told its site, and lost its disks. The acknowledgement returned `accepted`, and the stopped load was billed.
- **Cause.** A revocation waits for no peer, so that a cut-off region can curtail. Cluster version 6 had dropped the rule by which an acknowledgement restores a lost one.
- **Fix.** Version 7 has that rule again: acknowledging an accepted shift from before a recovery revokes and releases it, with `region_recovered`.
- **Not built.** Withholding a revocation until a peer stores it would keep loads running over a lowered limit in every partition.
- **Cost.** The shift is settled until the acknowledgement, and a lookup before it reads `accepted`. A site that acknowledges by mistake [ends its own shift](acknowledgement-revokes-shift-after-recovery.md).
- **Test.** `lose_revocation` in `tests/reservations/simulation/region_loss/scripts.py`. In 160 seeds of the random scenario, no site acknowledged a lost revocation.
