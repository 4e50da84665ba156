# Log time stays behind after an unreported pause of all machines

Superseded by [further sources of time](../../time-sources.md).

KR18, found by a review of the journal and documents (a model). It is given up, because no fix is possible with the clocks that the system has. After a pause of 3 h, every region continues at the old time.

- **Cause.** If the kernel reports no suspension, the pause looks exactly like a wrong step of every wall clock. `test_step_of_every_clock_changes_nothing` has the same input and requires the opposite result.
- **Why no fix exists.** Both executions move every wall clock by 3 h and no monotonic one. T1 promises that the alliance ignores the wrong step, so it must ignore the pause too.
- **What a fix would need.** A source of time outside the paused machines and their time server. Following a wrong step would cost a rebuild of every region.
- **What users get.** The clocks read `provisional`, and new requests with right IDs are rejected as `clock_ahead`, until `confirm-time` or a restart. Cancellations get the old time.
- **Test.** `tests/reservations/simulation/test_open_clock_bugs.py::test_alliance_catches_up_after_an_unreported_pause`, an expected failure.
