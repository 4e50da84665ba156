# An outdated authority reactivated an operator

`outdated_authority_reactivates_operator`, found by an independent tester (a model). Commands that reached no node raised a restored authority's revision above the nodes', which then undid a deactivation.

- **Cause.** Only the revision number and the revoked TLS keys were compared.
- **Fix.** A manifest lists a random ID for itself and each ancestor. Nodes and the authority's commands refuse a revision that does not descend from the installed one.
- **Cost and limits.** About 30 bytes a revision. Release 0.3.0 ignores the IDs, so it needs no activation, and a revision that 0.3.0 signs is not checked. Nodes with two histories need a manual copy.
- **Test.** `tests/cluster/test_lasting_revocations.py::test_higher_revision_of_an_outdated_authority_is_refused`
