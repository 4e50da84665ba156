# A gateway sent STREAM frames above 1 MiB

Case `fleet_stream_frame_exceeds_limit`, found on real processes by an independent tester (a model). A listing of 20,000 shifts came in one frame of 1.6 MB.

- **Cause:** Each write became one frame, and the limit applied only to input.
- **Fix:** Output is split at `MAX_STREAM_BYTES`.
- **Cost:** None.
- **Test:** `tests/gateway/test_stream_frames.py`.
