# A replaced shift of a stopped daemon stays held

Found on real processes by an independent tester (a model). After the command line replaced the shift, 8 MW stayed held without a message. Release 0.3.0 does not have it. It is a limit.

- **Cause:** [Only the daemon acknowledges its shifts](client-acknowledges-daemon-shift.md), although a client is promised to acknowledge its own replacements.
- **Why no fix exists in the client:** In one execution, the daemon and its load have stopped, so the client should acknowledge. In another, the daemon is unreachable and the equipment still runs 8 MW, so an acknowledgement lets another site overload the line. The client gets the same responses in both.
- **Mitigation:** The capacity stays held. The client now warns, names the shift, and says to cancel it once the load has stopped.
- **For a caller who knows:** `--load-stopped` acknowledges the replaced shift in the same command.
- **Tests:** `tests/client/test_daemon_shifts.py::test_replacement_of_a_marked_shift_reports_the_held_capacity`, and `tests/site/test_shift_changes.py::test_replaced_shift_of_a_stopped_daemon_is_acknowledged` with and without the option.
