# A post-quantum key in a key file prevented a restore

`post_quantum_key_blocks_restore`, found by an independent tester (a model). The file was said not to be from age-keygen.

- **Cause.** Every line had to be an X25519 key.
- **Fix.** Post-quantum and plugin keys are skipped, and both errors name the supported type.
- **Cost.** None.
- **Test.** `tests/cluster/test_backup_archive.py::test_archive_opens_from_a_pipe_with_keys_of_several_types`
