# The sink of an operator that had left took and billed shifts

Case `departed_owner_sink_stays_bookable`, found by an independent tester (a model).

- **How it showed.** After `active = false` for its owner, a sink without an end was still listed, accepted a shift and charged for it. No token could withdraw it.
- **Cause.** The log's configuration did not say which operators are active, and a sink's owner cannot change.
- **Fix.** From cluster version 7, the configuration lists the inactive operators. Their sinks have a quota of 0 for everybody, and are not listed.
- **Not changed.** Shifts that were accepted before stay, and are settled. Their sites can cancel them. The offers return if the owner becomes active again.
- **Cost.** One field in the configuration.
- **Test.** `tests/reservations/test_inactive_sink_owners.py`
