# A forked process acknowledged another one's running load

Cases `connectors/forked_worker_acknowledges_running_load` and `connectors2/orphaned_worker_acknowledges_running_load`, found on real processes by independent testers (models). 400 MW ran on a limit of 100 MW. A parent did the same to its child's shift.

- **Cause:** The other process's copy of the callback knew no such load, and returned at once.
- **Fix:** A process that makes no call never connects. Among the others, a shift's owner acknowledges: the process that requested it or, if that has no open client, the region's subscribers with the lowest fork depth. They share an inherited file in memory, with a table of requests for each process and POSIX locks that end with `close()` or the process (`client/ownership.py`).
- **Failed attempts:** Inheriting subscriptions alone widened the bug from the home region to all. Connecting every child after a second [blocked idle workers](idle-worker-callback-blocks-exit.md). Letting a child acknowledge any shift once `getppid()` changed made an orphan acknowledge for the restarted program, and [stalled the child of a closed parent](child-of-closed-parent-never-acknowledges.md).
- **Rejected:** Waiting for the callback of every process, because an unrelated worker's may never return. A lock for each shift, because the kernel searches a file's locks linearly.
- **Cost:** A `Client` with `on_revocation` holds one more descriptor and up to 4 MiB for each process, and makes one `pwrite` for each request. A paused process delays the acknowledgement of its shifts. Separate programs, including an orphan that uses its client, still acknowledge each other's shifts.
- **Test:** `tests/client/test_blocking_client.py::test_worker_acknowledges_only_its_own_shifts`, `::test_parent_does_not_acknowledge_its_childs_shift`, `::test_shift_that_two_processes_requested_waits_for_both_callbacks`, `::test_child_without_a_call_receives_no_revocation`.
