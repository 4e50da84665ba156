# An outdated authority reinstated a revoked key

Case `operations/stale_authority_reports_in_force`, found by an independent tester (a model).

- **Symptom:** An authority restored with an old manifest signed a second revision with a used number, and reported it in force.
- **Cause:** Nodes overwrote an equal revision and ignored a lower one, with success in both cases.
- **Fix:** Before it signs, the authority fetches the nodes' manifests and refuses if one is newer or differs. Nodes refuse other content under their revision, and any revision that drops a revoked key. A check after publishing was only considered: repeating the command would raise the revision past it.
- **Cost:** One more call to each node for each command. An outdated authority that reaches no node can still sign.
- **Test:** `tests/cluster/test_revocation_commands.py::test_outdated_authority_signs_nothing`, and `test_node_refuses_the_revisions_of_an_outdated_authority`.
