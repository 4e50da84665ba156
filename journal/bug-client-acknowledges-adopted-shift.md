# A client acknowledged a shift that the daemon had adopted

Case `connectors7/client_acknowledges_adopted_shift`, found on real processes by an independent tester (a model). A limit of 0 MW was applied while 2 MW still ran. Release 0.3.0 has it.

- **Cause:** Clients recognize the daemon's shifts by the mark in their IDs, and an adopted shift has none.
- **Fix:** The daemon runs no load under a newly adopted unmarked shift. It replaces the shift by an equal one with a marked ID.
- **Cost:** One request for each adoption. The program that booked the shift sees it as `replaced`. After a refusal, a lost response or a crash, the daemon cancels the shift and must book again.
- **Limits:** A shift that the daemon adopted and stored before the upgrade keeps its ID until it ends or shrinks.
- **Test:** `tests/site/test_adopted_shifts.py`.
