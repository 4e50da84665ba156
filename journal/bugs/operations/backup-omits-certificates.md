# An operator's backup omitted its model certificates

Case `backup_omits_certificates`, found by an independent tester (a model). A restored operator had no `data/rounds/certificates/`, and both commands succeeded.

**Cause.** The backup excluded `data/rounds`, and listed the exceptions. Checkpoints and the latest model had been omitted in the same way before.

**Fix.** It excludes only `data/rounds/upload`, the ciphertext. The latest model is still copied last, after its certificate.

**Test.** `test_backup_has_every_file_of_the_rounds_except_the_upload` includes a file that no release writes yet. The cost is the certificates' size.
