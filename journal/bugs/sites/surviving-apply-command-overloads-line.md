# An abandoned apply_command moved load after the acknowledgement

`sites/surviving_apply_command_overloads_line`, found by an independent tester (a model). After a restart or a timeout, a tool that the command had started completed, and ran 2 MW on a line with a limit of 0.

- **Cause.** The daemon killed only its direct child, and its successor knew nothing of it.
- **Fix.** A call has its own session, an ID in its environment, and an inherited file lock. The processes of an unsuccessful call are killed, and the next call starts only once they and the lock are gone. A process group alone misses `setsid` and `timeout`, and a stored process ID can be reused. Two related mistakes are fixed: a success forgot a replacement made during the call, and the revocation of a replacement that overtook its response was acknowledged while the load ran under the replaced shift.
- **Cost and limits.** Background processes of a failed call are killed too. A process that cannot be killed blocks further calls, and so every acknowledgement. Work that a command hands to another service is beyond the daemon's control.
- **Test.** `tests/site/test_apply_command.py`, and the two replacement tests in `tests/site/test_confirmation.py`
