# A backup omitted the model checkpoints

Case `operations/backup_omits_checkpoints`, found by an independent tester (a model).

- **Symptom:** `model restore` found no checkpoint after `node restore`.
- **Cause:** All of `data/rounds` was excluded.
- **Fix:** The backup includes `data/rounds/checkpoints`.
- **Cost:** An operator's backup grows by its checkpoints.
- **Test:** `tests/cluster/test_revocation_commands.py::test_backup_restores_checkpoints_and_no_ciphertext`.
