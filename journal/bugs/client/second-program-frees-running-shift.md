# A second program of a site freed a running shift

Case `history/second_program_frees_running_shift`, found on real processes by an independent tester (a model). A limit of 100 MW was `applied` while 300 MW ran.

- **Cause:** Every client of a site gets each revocation, and acknowledged it after its own callback. Ownership was known only among forked processes, and for the site daemon.
- **Fix:** A client [records its requests](../../request-log.md) on its machine, and acknowledges only its own program's. It waits for a requester that is still open, also after replacing its shift.
- **Cost:** One append for each call with requests. A program that loses its state directory, or that stops loads which were booked elsewhere, must pass `acknowledges_foreign_shifts=True`. Until then those lines stay held, and it logs a warning.
- **Limits:** Two instances of one script or module count as one program once the requester has ended. The fix had [nine bugs](request-log-rules.md).
- **Test:** `tests/client/test_request_log.py`.
