# After retention was raised, a recovered region refused an ID that it had settled

Case `operations/raised_retention_refuses_accepted_shift`, found on real processes by an independent tester (a model).

- **Cause:** The region limited its peers' floors to what the present settings allow. They had forgotten the shift under the earlier retention, so the region took its ID for one that it had never seen.
- **Fix:** From cluster version 7 it adopts the reported floors. Only a floor beyond its own log time, which no retention explains, is still limited by the settings.
- **Wrong guess:** That bounding the floors by log time would do against a peer that is ahead. The region would then forget every finished shift.
- **Cost:** A peer whose clock was ahead by less than the retention shortens it once, by that lead. That peer has forgotten the same shifts.
- **Tests:** `tests/reservations/test_retention_changes.py`, and the simulator's scenario `region-loss-retention`.
