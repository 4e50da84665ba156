# A node started with a corrupt manifest

A lead of an independent tester (a model).

- **Symptom:** A replica started with a flipped bit in a limit of its `alliance.json`. The suspected overload did not occur in two runs.
- **Cause:** A node trusted its stored manifest without checking the signature.
- **Fix:** A node verifies the signature at its start.
- **Cost:** The node stays down until the file is copied again.
- **Test:** `tests/cluster/test_revocation_commands.py::test_node_with_a_corrupt_manifest_does_not_start`.
