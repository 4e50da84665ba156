# A forced recovery from a backup made published models unavailable

Case `known_recovery_drops_published_rounds`, found by an independent tester (a model). Five rounds were published after an aggregator's backup, and the log was then recovered from that backup.
Four of the five models could not be exported, and the aggregators no longer listed their rounds.

**Cause.** Operators reported only their newest model and kept the files of two. The log ignored any model before its latest.

**Fix.** From cluster version 7, the log inserts a reported model in order if it is among the latest 12, and the operators' view says which of those the leader has whole. Operators report and upload the others.
A file that is due to be overwritten moves to `rounds/earlier-models` while its model is still retained, and an expired file takes its turn, so no blocks are freed while the model keeps changing.

Only considered: reporting the models oldest first, which needs no new rule in the log. An operator that lacks one, or a new round in an empty log, would then hide the earlier ones for good.

**Tests.** `test_forced_recovery_restores_every_retained_model`, `test_earlier_models_are_restored_in_order_up_to_the_retained_count` and `tests/rounds/test_model_store.py`. The first version of the
simulated test looked too early: an empty log publishes before the operators' next report.

**Cost,** by calculation. While the model changes in every round, an operator keeps ten more files of 48 MB, which a backup omits, and reads one file for each change. A model that changes once a day needs none.
The aggregators still list no lost round before the latest 12. `cerise round list` adds those from an operator's certificates.
