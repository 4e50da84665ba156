# A recovered apply_command started a released shift

Case `connectors2/recovered_command_starts_released_shift`, found on real processes by an independent tester (a model). A cut-off site ran 2 MW for 4 s on a limit of 0.

- **Cause:** After a disconnection the daemon withdrew only future setpoints, and kept retrying a present one that was never applied.
- **Fix:** It also lists its shifts then if the equipment has not confirmed the setpoints. The listing fails, so the load runs at home.
- **First attempt:** That alone left out a retry before the listing had timed out, a connection that had not timed out yet, and a cancellation by another program. Each retry now looks up the shifts of its setpoints first.
- **Cost and limits:** While the command fails, one lookup a second for each shift in use; an unanswered one delays that retry by 2 s. A call that is already running keeps its setpoints.
- **Test:** `tests/site/test_confirmation.py::test_disconnected_daemon_withdraws_remote_load_that_was_not_applied` and `test_retry_starts_no_load_under_an_ended_shift`.
