# Training never resumed after the loss of all aggregators' disks

`lost_round_log_stops_training_for_good`, found by an independent tester (a model). Without a backup, `cerise node force-recover` refused every aggregator.

- **Cause.** The command needed a log, and `--discard-log` was refused for aggregators.
- **Fix.** With `--discard-log`, an aggregator without a log founds an empty one. The refusal without it names the option. An aggregator that has a log still refuses it.
- **Why that is safe.** Dishonest aggregators could always show an empty log. A round's one model rests on the operators' signing records, restart rule and quorum.
  A budget rests on the operator's ledger and the receipts that the others attest: one that has lost its ledger too trains once a day at most.
- **Tests.** `tests/rounds/test_process_lost_log.py`, and `test_empty_log_continues_the_latest_model_without_a_second_signature` in `tests/rounds/simulation/test_model_recovery.py`
