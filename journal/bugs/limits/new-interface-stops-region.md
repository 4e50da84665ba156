# A new interface or site share stopped its region

Case `new_interface_stops_region`, found by an independent tester (a model). With 100 million stored shifts, a region accepted nothing for 42 s (interface) or 67 s (site share), and had up to four elections.

- **Cause.** The entry with the new configuration read every unfinished shift, on each replica's event loop.
- **Fix.** The leader [counts in the background](../../background-recounts.md), and commits the difference from the ledger (cluster version 7).
- **Cost.** Until the count ends, an import interface is closed, a site share is applied to the operator's load, and the new counter's limit cannot change.
- **Test.** `tests/reservations/test_recounts.py`
