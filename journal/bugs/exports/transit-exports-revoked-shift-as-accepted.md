# A transit line exported a revoked shift as accepted

Found by an independent tester (a model), on real processes: `transit_exports_revoked_shift_as_accepted`. The export had 24.88 MWh, and the correct summary 0.209. A regression of [this fix](../recovery/recovery-blocks-healthy-region-export.md). Fixed: the export fails.

- **Cause.** The source's forced recovery dropped the revocation from its stream, and it had forgotten the shift. Its totals corrected the participant's totals, but not the row, which no deleted zone covered any more.
- **Fix.** The source no longer resends the row. A line's export of shifts fails if, for an interval past retention, an imported total differs from the region's own (`has_missed_ending`).
- **A gap in the first fix.** It compared only the reserved energy of totals with equal counts. The tester then got too much `held_mwh` after a missed release (`line_export_misses_forgotten_release`), and a missed acceptance omitted its row. Counts and held energy are now compared too.
- **Cost.** The first page of an export that starts before retention also reads the totals of that part. The time was not measured. Totals are by operator, so the export of another site of that operator fails too.
- **Limits.** By the code: the event feed still lacks the ending.
- **Tests.** `test_line_export_fails_after_a_missed_ending` and `test_line_export_fails_after_a_missed_acceptance_or_release` in `tests/reservations/test_forgotten_endings.py`. The real-process case was not rerun, for lack of time.
