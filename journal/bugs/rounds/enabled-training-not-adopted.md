# Running operators ignored `[training] enabled = true`

`training/enabled_training_not_adopted`, found by an independent tester (a model). Key generation waited for ten operators that were running and had the revision.

- **Cause.** A node chose between the token issuer and the operator once, at its start.
- **Fix.** The issuer ends when a manifest enables training, and the operator starts in the same process. The issuer unregisters its metric, which the operator registers again.
- **Cost.** The node is not ready, and renews no tokens, while it loads the operator.
- **Test.** `tests/rounds/test_enabled_training.py`
