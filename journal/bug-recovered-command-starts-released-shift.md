# A recovered apply_command started a released shift

Case `connectors2/recovered_command_starts_released_shift`, found on real processes by an independent tester (a model). A cut-off site ran 2 MW for 4 s on a limit of 0.

- **Cause:** After a disconnection the daemon withdrew only future setpoints, and kept retrying a present one that was never applied.
- **Fix:** It also lists its shifts then if the equipment has not confirmed the setpoints. The listing fails, so the load runs at home.
- **Cost and limits:** A call that starts before the listing has timed out still has the remote load.
- **Test:** `tests/site/test_confirmation.py::test_disconnected_daemon_withdraws_remote_load_that_was_not_applied`.
