# One corrupt revocation blocked all later ones

Case `access/corrupt_entry_blocks_revocations`, found by an independent tester (a model).

- **Symptom:** After one flipped bit in `revocations.json`, no later revocation reached a gateway.
- **Cause:** Each update carries the whole set, and one invalid signature discarded all of it.
- **Fix:** A merge verifies stored and received entries, drops the invalid ones and stores the rest. Peers supply the intact entry.
- **Cost:** A process verifies each stored entry once, and caches the result.
- **Test:** `tests/cluster/test_revocation_commands.py::test_corrupt_entry_does_not_block_other_revocations`.
