# `member approve --replace` kept the stolen key

Case `operations/replace_keeps_stolen_key`, found by an independent tester (a model).

- **Symptom:** A request from the old directory was reported as approved, and nothing was revoked.
- **Cause:** An equal key returned early, and the command printed the approval regardless.
- **Fix:** `--replace` fails unless a key changes, and the output names each node that keeps its key.
- **Cost:** `member apply`, not a repetition, publishes an interrupted replacement.
- **Test:** `tests/cluster/test_revocation_commands.py::test_replacement_with_the_current_key_is_refused`.
