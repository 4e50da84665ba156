# A transit line's summary billed a cancelled shift

Case `transit_summary_bills_cancelled_shift`, found by an independent tester (a model). While the source was cut off, a transit line's summary had energy for a period after the shift's cancellation or revocation, and exited with 0.

- **Cause.** The [earlier fix](transit-export-omits-accepted-shift.md) awaited only acceptances. A transit region could not tell whether it lacked an ending.
- **Fix.** Each stream frame states the end of the sender's outbox and echoes the receiver's time, so a leader knows up to when it has applied each peer's messages. A line's export waits up to a second for the reachable peers. It fails as unavailable if its result has a booking that a lagging source may have changed.
- **Cost.** About 16 bytes in each frame. A line's export starts one round trip and two heartbeats later, and each page waits a second while a reachable peer lags. A new leader refuses every period with shifts of a source that it has not heard from.
- **Open while a source runs 0.3.0.** A source of release 0.3.0 states neither value, so any frame from it counts as current. A partition is detected, but a backlog is not. Such a source sends the same empty heartbeat when it is idle and while it reads an ending from its outbox file, so the receiver cannot tell them apart. Refusing both would stop these exports throughout a rolling upgrade. Inferring some backlogs from a full send window was not attempted. `::test_transit_export_fails_while_the_source_has_a_backlog[True]` is an expected failure.
- **Test.** `tests/reservations/simulation/test_stale_reads.py::test_transit_export_fails_until_it_has_the_ending`
