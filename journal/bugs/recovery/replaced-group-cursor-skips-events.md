# A cursor from a replaced group skipped the new group's events

`replaced_group_cursor_skips_events`, found by an independent tester (a model).

- **How it showed.** North was cut off, and its standby was promoted and accepted 20 shifts. A reader kept tailing north's old gateway, which gave it newer cursors and no events. After the partition it never got those 20.
- **Cause.** A page's cursor advanced to the group's latest timestamp, also without a lease. A cursor has no epoch, so the new group took it for a position in its own time.
- **Fix (cluster version 7).** The feed ends at the latest timestamp that the leader has seen in an entry with a lease. A new group starts from the old one's time at which its peers dropped it. No format changes.
- **Considered only.** Refusing every read without a lease would also withhold the earlier events. Advancing the cursor only to the last event would still skip after a revocation in the old group.
- **Cost.** A region that reaches no other one shows no new events, not even its own revocations, until it does. If it elects a leader meanwhile, its feed is unavailable. Sites still get their revocations.
- **Limit, by reading.** A lease outlasts the last contact by up to 0.8 s. A cursor from that time skips no new request, but could skip an event of a rebuild that began so soon.
- **Test.** `tests/reservations/simulation/region_loss/test_replaced_feed.py`, which fails without the fix, and whose replaced group passed on 20 seeds. On real processes the tailing reader got all 20 events.

## What stays open

Another tester (a model) showed that one peer suffices for the lease (`leased_old_group_skips_events`). With the partition {central, south} and {north, central's standby}, the rebuild restored ten cancellations from north at once, and then waited for south.
South kept the old group's cursors advancing past them, so a reader there got none of the ten. The expected failure is `test_cursor_from_a_replaced_group_with_one_peer_skips_no_restored_event`.

| Option, only considered | Why not |
| --- | --- |
| Advance a cursor only while every peer answers | One region's outage would stop every feed |
| Move any cursor from the time of the rebuild back to its start | The new group's own pages of restored events have such cursors, so a reader would never get past them |
| Put the epoch into the cursor, and continue an earlier epoch's from the rebuild's start | It should work, and would also end the limit of 0.8 s. It changes the cursor's format and three calls, and was found too late before the release to be tested |
