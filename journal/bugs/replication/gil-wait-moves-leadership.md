# A leader took its waits for the GIL for a slow machine

Found by a developer (a model) with `benchmarks.stored_shifts`, in [a trace](../../query-isolation.md) of the elections beside many listings. Six of 14 were handovers.

- **Cause:** The detector took all time in which the loop neither ran, nor was idle, nor awaited a core for a stop of the machine. A wait for a query thread's GIL is such time, and every successor had the same.
- **Fix:** The loop counts its sleeps while it is in Python. A wait for the GIL has one in each switch interval, and is subtracted.
- **Failed attempt:** Subtracting the other threads' CPU time, which hid a real stop during a scan.
- **Cost:** Four system calls for each return to Python, about 110 times a second on a leader.
- **Test:** `tests/raft/test_loop_times.py`.
