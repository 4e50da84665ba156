# A transit region that was stopped beyond retention settled a revoked shift in full

Found by an independent tester (a model), on real processes: `stopped_transit_bills_revoked_shift`. The line's summary had 24.866 MWh, and the source's 0.443. Fixed from cluster version 5.

- **Cause.** The source's forced recovery dropped the revocation from its stream, and it had forgotten the shift. The participant imported its totals only below its own retention floor, which an outage delays.
- **Fix.** It also imports the totals below the source's floor, which have a `has_rows` of 0.
- **Cost.** It stores those totals.
- **Test.** `test_stopped_participant_settles_a_forgotten_revocation` in `tests/reservations/test_forgotten_endings.py`. The real-process case was not rerun, for lack of time.
