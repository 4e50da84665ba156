# The dashboard named only eight faulty nodes

Dashboard finding 6, found by an independent tester (a model) in a browser. With 12 operators down, it said "4 more nodes have faults".

- **Cause.** The banner cut each list after eight entries.
- **Fix.** It names every node and line, and scrolls.
- **Test.** `tests/dashboard/test_faults.py::test_stopped_cluster_has_every_node_named_and_no_totals`
