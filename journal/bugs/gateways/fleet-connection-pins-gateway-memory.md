# Unfinished frames pinned a gateway's memory

Case `fleet_connection_pins_gateway_memory`, found by an independent tester (a model). One fleet connection with 6,000 streams, each a byte short of a full frame, took 1.6 GB.

- **Cause.** Only the input of paused streams was counted. An unfinished frame or HTTP body had a limit for each connection, which 50,000 connections multiply.
- **Fix.** Each handler reports what it buffers to an `InputBudget`: 8 MiB for a fleet's connection, and 256 MiB for a listener. Beyond it, the stream whose input has been unfinished the longest is dropped.
- **Failed attempt.** The first fix omitted the fleet connection's own unfinished frame of 1 MiB, so a tester pinned 870 MiB with 800 connections (`fleet_frames_exceed_input_budget`).
  The second omitted the frames that await their turn: 986 MiB (`fleet_queued_frames_exceed_input_budget`).
- **Only considered.** A timeout, which bounds nothing within its period. Dropping the largest, which needs a search and would hit a full batch that is arriving normally.
- **Cost.** One more call for each read that Python parses. Reads that the kernels take are unchanged.
- **Tests.** `tests/transport/test_connection_limits.py`
