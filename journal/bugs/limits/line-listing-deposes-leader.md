# With full audit trails, line listings caused elections

Case `control/line_listing_deposes_leader`, found on real processes by an independent tester (a model).

- **Cause:** A listing went through all 30,000 records in one step of the event loop, which took twice the election timeout.
- **Fix:** The trail keeps each direction's records apart. A listing reads the newest 100, those that other regions lack, and the deciding ones by their IDs.
- **Exception:** After a recovery, a record from a clock that was ahead can be pending although later ones are not. Until its interval begins, a listing reads all of the direction's changes.
- **Cost:** One more dictionary entry for each record.
- **Test:** `tests/reservations/test_listing_costs.py`.
