# `cluster restart` hung after an address change

`operations/restart_hangs_after_address_change`, found by an independent tester (a model). It waited 300 s and did not restart the moved node.

- **Cause.** Commands asked the manifest's new admin port, where the old process does not listen.
- **Fix.** A node records its address in `node.lock`. Commands use that port, and `cluster restart` restarts a group's moved nodes first.
- **Cost and limits.** A process of release 0.3.0 records no address. A group whose majority moves can be unavailable until it is restarted.
- **Test.** `tests/cluster/test_moved_nodes.py::test_rolling_restart_moves_running_nodes`
