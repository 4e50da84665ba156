# An operator's backup omitted the latest model

`tools/backup_omits_latest_model`, found by an independent tester (a model). After a restore of every operator and one of five aggregators, nobody had all chunks of the model, and every round aborted.

- **Cause.** The backup took only the checkpoints and the signing record from `data/rounds`.
- **Fix.** It also takes the model's certificate and then both files. The tester also noted that a restore brought back a withdrawn or completed vote for a checkpoint, and ten of those discard the training since. A restore now leaves the vote out.
- **Cost.** Two training files in each operator's backup. A pending vote must be repeated after a restore.
- **Test.** `tests/cluster/test_revocation_commands.py::test_backup_restores_models_and_no_ciphertext_or_vote`
