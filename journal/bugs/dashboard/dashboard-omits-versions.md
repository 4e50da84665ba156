# The dashboard did not show each node's version

Dashboard finding 4, found by an independent tester (a model) in a browser. It only marked the nodes that were behind.

- **Cause.** The probed versions were discarded.
- **Fix.** A panel lists the nodes by cluster version.
- **Test.** `tests/dashboard/test_captions.py::test_every_node_is_listed_with_its_version`
