# A client acknowledged a shift that the daemon had adopted

Case `connectors7/client_acknowledges_adopted_shift`, found on real processes by an independent tester (a model). A limit of 0 MW was applied while 2 MW still ran. Release 0.3.0 has it.

- **Cause:** Clients recognize the daemon's shifts by the mark in their IDs, and an adopted shift has none.
- **Fix:** The daemon runs no load under a newly adopted unmarked shift. It replaces the shift by an equal one with a marked ID.
- **Cost:** One request for each adoption. The program that booked the shift sees it as `replaced`. After a refusal, a lost response or a crash, the daemon cancels the shift and must book again.
- **Regression, fixed:** A second tester (a model) found that the replacement could omit the running interval (`adoption_releases_running_interval`). A begun shift whose load may run is now [replaced once that load is home](adoption-cancels-started-shift.md).
- **Second case, fixed:** The same tester found that a shift that 0.3.0 had adopted and stored kept its ID (`upgraded_daemon_keeps_unmarked_shift`). Now neither a listing nor a lookup lets an unmarked shift carry load, and each is replaced: `test_shift_that_was_adopted_before_the_upgrade_is_replaced`.
- **Test:** `tests/site/test_adopted_shifts.py`.
