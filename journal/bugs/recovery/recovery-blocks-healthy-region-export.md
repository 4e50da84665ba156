# A source's recovery made a healthy region report retained shifts as deleted

Found by an independent tester (a model), on real processes: `recovery_blocks_healthy_region_export`. A regression of [this fix](../shifts/cut-off-participant-misses-ending.md). Fixed.

- **Cause.** A healthy participant now imports the source's totals. Their `has_rows` of 0 marked the operator's past as deleted, which is right only in a region that has lost rows.
- **Fix.** A region that is not restoring from the sender stores the totals without that mark.
- **Cost.** None.
- **Test.** `test_totals_of_a_recovered_source_mark_no_shift_of_a_participant_as_deleted` in `tests/reservations/test_old_backups.py`.
