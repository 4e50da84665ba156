# `region recover` failed if a replica started meanwhile

One run of the suite had three recoveries instead of four, and its assertion hid the command's error. Fixed, at no cost.

- **Cause.** The command reads a stopped local replica's directory itself, and calls a running one. A replica that locked its directory after `InspectDisk`
  had no open port yet, so `VerifyCopy` or `FreezeCopy` raised, and the command exited with 4 instead of waiting. The fault benchmark starts the replicas and the command together,
  and its hooks make both import Numba first, so they arrive within half a second of each other.
- **Evidence.** A scripted start between the calls fails every time. That this was the failure of that run is inferred: it ended about when the command first reads the disks.
  60 unscripted runs under load did not fail, nor did 449 copies of a paused replica's disk fail to verify and freeze.
- **Fix.** Such a replica counts as unreachable, and the command plans again.
- **Test.** `tests/cluster/test_region_recovery.py::test_replica_that_starts_between_two_calls_is_awaited`. The fault test now shows `recovery_failures` first.

The same run logged `RuntimeError: no running event loop` from a client's `close`. The benchmark had stopped its loop with tasks inside `async with AsyncClient`, which the
garbage collector then closed. It now cancels them first.
