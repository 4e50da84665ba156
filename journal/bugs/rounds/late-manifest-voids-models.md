# A late departure invalidated published models

Case: `training/late_manifest_voids_models`. Found by an independent tester (a model).

**Symptom.** `model verify` refused a model that it had accepted. The new operator never became ready, so
rounds aborted.

**Cause.** A departure is dated when the authority signs it, but the operator signs models until the manifest
reaches the nodes. Those signatures were then dropped. An operator also dropped a whole view of the log whose
latest certificate failed.

**Fix.** A certificate needs 10 signatures by current or former operators, of whom 5 were members in its
round. With at most 4 deviating members, one of the 5 is honest. A former member must also be [a contributor](former-member-certifies-models.md). An operator follows the log even if the
latest certificate is invalid, and can then vote for a checkpoint.

**Only considered.** A later departure round fails, because an offline authority cannot know the delay.
Signing the retained models again leaves exported certificates invalid. Counting all former members lets any
10 of them forge models.

**Cost.** Forging a model still takes 10 keys, but 5 of them can now be former members'. If 6 of a model's 10
signers were removed before its round, it is refused: nothing distinguishes it from a forgery by those 6 and 4
deviating members. `model restore` then resumes training. Nodes and sites of 0.3.0 keep the old rule.

**Test.**
`tests/rounds/simulation/test_model_recovery.py::test_late_departure_keeps_the_key_and_the_models_valid`.
`tests/rounds/test_signing.py` has the bounds.
