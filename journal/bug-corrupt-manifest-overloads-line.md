# A corrupt manifest overloaded a line

Case `corrupt_manifest_overloads_line`, found by an independent tester (a model).

- **Symptom:** One flipped bit in a replica's `alliance.json` let its region accept 600 MW on a 400 MW line once it led.
- **Cause:** A node trusted its stored manifest without checking the signature.
- **Fix:** A node verifies the signature at its start.
- **Cost:** The node stays down until the file is copied again.
- **Test:** `tests/cluster/test_revocation_commands.py::test_node_with_a_corrupt_manifest_does_not_start`.
