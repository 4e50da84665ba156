# After retention was raised, a recovery from a backup lost settlement totals

Case `operations/raised_retention_loses_totals`, found on real processes by an independent tester (a model). The summary had 0 MWh instead of 10.1.

- **Cause:** A resend skipped the totals if the present `retention_seconds` implied that nothing since the backup was forgotten. Its rows followed the floor, which the earlier retention had advanced.
- **The same mistake:** It also assumed the receiver's retention. If that was lowered first, the receiver dropped the rows and got no totals. A tester suspected this, and a test reproduced it.
- **Fix:** The search reads no setting. All totals are sent if the backup is not newer than the floor. Otherwise they are sent from the earliest start of a changed shift that has started, since any retention may forget that.
- **Considered:** Always sending all totals, which are kept for ever, so that each recovery would take longer than the last.
- **Cost:** Most resends after a backup now have the totals since the start of the oldest shift that changed, and scan the changed shifts that had started before the backup.
- **Tests:** `tests/reservations/test_retention_changes.py`, and the simulator's scenario `region-loss-retention`.
